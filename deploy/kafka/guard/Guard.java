package skewproof;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import kafka.Kafka;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a Kafka node, holding back its controller and then its broker until neither can erase acknowledged
 * entries. It takes the place of {@code kafka.Kafka}, with the same arguments. See docs/operating/kafka.md.
 *
 * <p>It needs two more settings, {@code skewproof.guards} and {@code skewproof.brokers}, each a list of
 * {@code id@host:port} for every node. On its port it answers the other guards and the operator, see {@link Tls}:
 *
 * <pre>
 * GET  /report                       a {@link Report}
 * GET  /lineage                      its disk's {@link Lineage#mark}
 * GET  /disk                         its {@link Disk#id}
 * GET  /snapshot/NAME                the {@link MetadataFiles#digest} of one of its controller's snapshots
 * GET  /order/ID                     whether an operator here is recovering without that node: see {@link Orders}
 * GET  /epoch                        the latest that its controller has entered
 * GET  /position/metadata            a {@link Position}
 * GET  /position/PARTITION/TOPIC_ID  a {@link Position}
 * GET  /batches/PARTITION/TOPIC_ID   the same, but see {@link Copy#batchesEnd}
 * GET  /copy/PARTITION/TOPIC_ID      its files, for a {@link Handover}
 * GET  /extent/PARTITION/TOPIC_ID    a {@link Proof.Extent}
 * GET  /mark/PARTITION/TOPIC_ID/N    the {@link Segment.Mark} of the batch that holds that offset
 * GET  /listed-epoch/PARTITION/TOPIC_ID/N  see {@link Disk#listedEpoch}
 * GET  /unbroken/PARTITION/TOPIC_ID/N      see {@link Disk#holdsUnbroken}
 * GET  /in-sync/TOPIC_ID/INDEX       the brokers that were last {@link InSync}, if its controller is the active one
 * GET  /epoch-starts                 its disk's {@link EpochStarts}
 * GET  /epoch-starts/TOPIC_ID/INDEX  those about one partition
 * GET  /epoch-starts/edition         a word that changes when they do
 * POST /epoch-starts/ID              fetch that node's, and save them; answers whether that was done
 * GET  /ends                         where each of its broker's logs ends
 * GET  /batch/PARTITION/TOPIC_ID/N   the bytes of the batch at that offset, or none
 * GET  /reaches/ID                   whether that node's broker answers a request from here
 * GET  /complaint/ID                 {@link Complaints#sinceLatestMs} against that broker, if its own is in service
 * GET  /fsyncs                       {@link SlowDisk.Times}, if its broker is in service
 * GET  /process                      a number that changes at each start, once its broker has started
 * GET  /round-trips/ID               a {@link RoundTrips.Summary} of that node, if its own broker is in service
 * POST /recover/ID                   go on without that node; answers what is still awaited, or ""
 * </pre>
 */
public final class Guard {
    private static final Logger LOG = LoggerFactory.getLogger(Guard.class);
    private static final Duration POLL = Duration.ofMillis(100);

    private final int self;
    private final List<Integer> voters;
    private final Disk disk;
    private final Node node;
    private final Peers peers;
    private final Proof proof;
    private final BrokerGate brokerGate;
    private final List<Integer> others;
    private final Orders orders;
    private final Reach reach;
    private final SlowDisk slowDisk;
    private final Map<Integer, RoundTrips> roundTrips = new ConcurrentHashMap<>();
    private final long process = System.nanoTime();
    private final Scrubber scrubber;
    private final EpochStarts epochStarts;
    private final Commits commits;
    private final Complaints complaints;
    /** The edition of each other node's notes that was last saved here. */
    private final Map<Integer, String> takenEditions = new ConcurrentHashMap<>();
    /** Until then the disk may be cut short, so nobody is told how far it goes. */
    private volatile boolean isMended;
    private volatile Report.Stage stage = Report.Stage.HELD;
    private volatile String waitingFor = "its disk to be checked";

    private interface Gate {
        void check() throws Hold, IOException;
    }

    private Guard(Properties settings) throws Exception {
        self = Integer.parseInt(settings.getProperty("node.id"));
        voters = List.copyOf(addresses(settings, "controller.quorum.voters").keySet());
        disk = new Disk(Path.of(settings.getProperty("log.dirs")));
        if (voters.size() != 3 || disk.dir().toString().contains(",") || settings.containsKey("metadata.log.dir")) {
            throw new IllegalArgumentException("the guard needs three controllers, and one directory for each node");
        }
        MetadataFiles.mend(disk);
        Map<Integer, String> guards = addresses(settings, "skewproof.guards");
        Tls tls = new Tls(settings);
        peers = new Peers(guards, tls);
        Map<Integer, String> brokers = addresses(settings, "skewproof.brokers");
        proof = new Proof(disk, peers, brokers.keySet().stream().filter(id -> id != self).toList());
        brokerGate = new BrokerGate(self, voters, peers, proof, new Elections(brokers, tls), new Handover(disk, peers));
        Elections.install();
        TopicSettings.install();
        Fetches.install(disk.skewproofPartitions());
        Patience.install();
        Complaints.install();
        node = new Node(self, settings);
        others = brokers.keySet().stream().filter(id -> id != self).toList();
        scrubber = new Scrubber(disk, node, peers, others);
        orders = new Orders(disk.dir().getParent(), others, peers);
        reach = new Reach(self, brokers, peers, node, tls);
        slowDisk = new SlowDisk(disk, others, peers, node);
        epochStarts = new EpochStarts(disk);
        commits = new Commits(self, epochStarts, node, peers, reach);
        complaints = new Complaints(self, others, peers, node, new Accusers(settings, node));

        URI address = URI.create("http://" + guards.get(self));
        HttpServer server = tls.listen(new InetSocketAddress(address.getHost(), address.getPort()));
        server.createContext("/", this::answer);
        // Each other guard's offer of notes holds a thread until that guard has answered in turn.
        server.setExecutor(Executors.newFixedThreadPool(8 + others.size()));
        server.start();
    }

    public static void main(String[] arguments) {
        System.setProperty("sun.net.httpserver.nodelay", "true");
        try {
            new Guard(Kafka.getPropsFromArgs(arguments)).run();
        } catch (Throwable failure) {
            LOG.error("Cannot run Kafka", failure);
            Runtime.getRuntime().halt(1);
        }
        System.exit(0);
    }

    private void run() throws IOException {
        await(new Lineage(self, voters, peers, disk)::check);
        waitingFor = "its disk to be checked";
        disk.mend(this::awaitBatches);
        if (voters.contains(self)) {
            await(() -> MetadataFiles.compare(disk, others.stream().filter(voters::contains).toList(), peers));
        }
        isMended = true;
        others.forEach(id -> startDaemon(() -> commits.shareWith(id), "skewproof-epoch-starts-" + id));
        if (voters.contains(self)) {
            await(new ControllerGate(self, voters, peers, disk)::check);
        }
        stage = Report.Stage.VOTING;
        if (voters.contains(self)) {
            waitingFor = "a second controller";
            node.startController();
        }
        await(brokerGate::check);
        node.startBroker();
        Runtime.getRuntime().addShutdownHook(new Thread(node::shutdown));
        stage = Report.Stage.SERVING;
        LOG.info("Serving");
        startDaemon(reach::watch, "skewproof-reach");
        startDaemon(complaints::watch, "skewproof-complaints");
        startDaemon(slowDisk::measure, "skewproof-fsync-trials");
        startDaemon(slowDisk::watch, "skewproof-slow-disk");
        others.forEach(id -> roundTrips.put(id, new RoundTrips(id, peers)));
        roundTrips.forEach((id, trips) -> startDaemon(trips::measure, "skewproof-round-trips-" + id));
        startDaemon(new SlowNode(self, others, peers, node)::watch, "skewproof-slow-node");
        if (voters.contains(self)) {
            List<Integer> controllers = others.stream().filter(voters::contains).toList();
            startDaemon(new Patience(controllers, peers, slowDisk)::watch, "skewproof-patience");
            startDaemon(new SlowController(self, controllers, peers, slowDisk, node)::watch, "skewproof-slow-controller");
        }
        startDaemon(scrubber::run, "skewproof-scrubber");
        node.awaitShutdown();
    }

    private static void startDaemon(Runnable task, String name) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
    }

    /** What follows a damaged batch may be nowhere else, so a copy is not cut while a silent node may have the batch. */
    private List<byte[]> awaitBatches(Copy copy, long offset) {
        List<byte[]> batches = new ArrayList<>();
        try {
            await(() -> batches.addAll(peers.batches(others, voters, copy, offset)));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return batches;
    }

    private void await(Gate gate) throws IOException {
        while (true) {
            try {
                gate.check();
                waitingFor = "";
                return;
            } catch (Hold hold) {
                if (!hold.getMessage().equals(waitingFor)) {
                    LOG.info("Waiting for {}", hold.getMessage());
                }
                waitingFor = hold.getMessage();
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            // Only a browser sends these, and no web page may give a guard orders.
            var headers = exchange.getRequestHeaders();
            if (headers.containsKey("Origin") || headers.containsKey("Sec-Fetch-Site")) {
                exchange.sendResponseHeaders(403, -1);
                return;
            }
            String request = exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
            String[] path = request.split("/");
            Object answer;
            if (request.equals("GET /report")) {
                String awaited = node.awaited().stream().findFirst().orElse(waitingFor);
                answer = new Report(stage, awaited, stage == Report.Stage.HELD ? null : node.quorum(), scrubber.damage());
            } else if (request.equals("GET /lineage")) {
                answer = Lineage.mark(disk);
            } else if (request.equals("GET /disk")) {
                answer = disk.id();
            } else if (request.matches("GET /snapshot/" + MetadataFiles.SNAPSHOTS)) {
                answer = MetadataFiles.digest(disk.dir().resolve(Disk.METADATA).resolve(path[2]));
            } else if (request.matches("GET /order/\\d{1,9}")) {
                answer = orders.isGivenHere(Integer.parseInt(path[2]));
            } else if (request.equals("GET /epoch")) {
                answer = QuorumState.of(disk).epoch();
            } else if (request.equals("GET /ends")) {
                answer = stage == Report.Stage.SERVING ? node.ends() : Map.of();
            } else if (request.matches("GET /batch/[\\w.-]+-\\d+/[\\w-]+/\\d{1,18}")) {
                answer = disk.batch(path[2], path[3], Long.parseLong(path[4]));
            } else if (request.matches("GET /(position|extent|mark|listed-epoch|unbroken)/.*|.* /epoch-starts.*") && !isMended) {
                exchange.sendResponseHeaders(503, -1);
                return;
            } else if (request.equals("GET /epoch-starts")) {
                answer = epochStarts.all();
            } else if (request.matches("GET /epoch-starts/[\\w-]+/\\d{1,9}")) {
                answer = epochStarts.about(path[2], Integer.parseInt(path[3]));
            } else if (request.equals("GET /epoch-starts/edition")) {
                answer = epochStarts.edition();
            } else if (request.matches("POST /epoch-starts/\\d{1,9}")) {
                answer = takeEpochStarts(Integer.parseInt(path[2]));
            } else if (request.equals("GET /position/metadata")) {
                answer = disk.metadata();
            } else if (request.matches("GET /(position|batches|copy)/[\\w.-]+-\\d+/[\\w-]+")) {
                if (!proof.isDone()) {
                    exchange.sendResponseHeaders(503, -1);
                    return;
                }
                Optional<Copy> copy = disk.partition(path[2], path[3]);
                if (copy.isEmpty()) {
                    answer = Position.EMPTY;
                } else if (path[1].equals("copy")) {
                    exchange.sendResponseHeaders(200, 0);
                    Handover.send(copy.get().folder(), exchange.getResponseBody());
                    return;
                } else {
                    answer = path[1].equals("batches") ? copy.get().batchesEnd() : copy.get().position();
                }
            } else if (request.matches("GET /extent/[\\w.-]+-\\d{1,9}/[\\w-]+")) {
                answer = disk.extent(path[2], path[3], stage == Report.Stage.SERVING && node.leads(path[2]));
            } else if (request.matches("GET /mark/[\\w.-]+-\\d+/[\\w-]+/\\d{1,18}")) {
                answer = disk.mark(path[2], path[3], Long.parseLong(path[4]));
            } else if (request.matches("GET /listed-epoch/[\\w.-]+-\\d+/[\\w-]+/\\d{1,18}")) {
                answer = disk.listedEpoch(path[2], path[3], Long.parseLong(path[4]));
            } else if (request.matches("GET /unbroken/[\\w.-]+-\\d+/[\\w-]+/\\d{1,18}")) {
                answer = disk.holdsUnbroken(path[2], path[3], Long.parseLong(path[4]));
            } else if (request.matches("GET /in-sync/[\\w-]+/\\d{1,9}")) {
                Report.Quorum quorum = stage == Report.Stage.HELD ? null : node.quorum();
                if (quorum == null || quorum.metadata() == null) {
                    exchange.sendResponseHeaders(503, -1);
                    return;
                }
                answer = InSync.last(disk, quorum.committed(), path[2], Integer.parseInt(path[3]));
            } else if (request.matches("GET /reaches/\\d{1,9}")) {
                answer = reach.answers(Integer.parseInt(path[2]));
            } else if (request.matches("GET /complaint/\\d{1,9}")) {
                if (stage != Report.Stage.SERVING || complaints.hasTurn() || !node.awaited().isEmpty()) {
                    exchange.sendResponseHeaders(503, -1);
                    return;
                }
                answer = complaints.sinceLatestMs(Integer.parseInt(path[2]));
            } else if (request.equals("GET /fsyncs")) {
                if (stage != Report.Stage.SERVING || !node.awaited().isEmpty()) {
                    exchange.sendResponseHeaders(503, -1);
                    return;
                }
                answer = slowDisk.times();
            } else if (request.equals("GET /process") && stage == Report.Stage.SERVING) {
                answer = process;
            } else if (request.matches("GET /round-trips/\\d{1,9}")) {
                RoundTrips trips = roundTrips.get(Integer.valueOf(path[2]));
                if (trips == null || !node.awaited().isEmpty()) {
                    exchange.sendResponseHeaders(503, -1);
                    return;
                }
                answer = trips.summary();
            } else if (request.matches("POST /recover/\\d{1,9}")) {
                if (!orders.isGiven(Integer.parseInt(path[2]))) {
                    exchange.sendResponseHeaders(403, -1);
                    return;
                }
                answer = recoverWithout(Integer.parseInt(path[2]));
            } else {
                exchange.sendResponseHeaders(404, -1);
                return;
            }
            byte[] body = answer instanceof byte[] bytes ? bytes : Peers.JSON.writeValueAsBytes(answer);
            exchange.sendResponseHeaders(200, body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
        }
    }

    /** They are fetched and not sent, so reaching this port is not enough to plant one. */
    private boolean takeEpochStarts(int from) throws IOException {
        if (!others.contains(from)) {
            return false;
        }
        try {
            // The edition is asked for first, so the notes that follow are at least as new.
            Optional<String> edition = peers.epochStartsEdition(from);
            if (edition.isEmpty() || !edition.get().equals(takenEditions.get(from))) {
                epochStarts.add(peers.epochStarts(from));
                edition.ifPresent(taken -> takenEditions.put(from, taken));
            }
            return true;
        } catch (Hold silent) {
            return false;
        }
    }

    /** A held node goes on by itself once it knows whom not to wait for. A serving one holds the elections. */
    private synchronized String recoverWithout(int gone) {
        peers.giveUpOn(gone);
        if (stage != Report.Stage.SERVING) {
            return waitingFor.isEmpty() ? "its broker to start" : waitingFor;
        }
        try {
            brokerGate.recover();
            return "";
        } catch (Hold hold) {
            return hold.getMessage();
        }
    }

    private static Map<Integer, String> addresses(Properties settings, String name) {
        Map<Integer, String> addresses = new TreeMap<>();
        for (String item : settings.getProperty(name, "").split(",")) {
            String[] idAndAddress = item.trim().split("@");
            if (idAndAddress.length != 2) {
                throw new IllegalArgumentException(name + " must list id@host:port");
            }
            addresses.put(Integer.parseInt(idAndAddress[0]), idAndAddress[1]);
        }
        return addresses;
    }
}
