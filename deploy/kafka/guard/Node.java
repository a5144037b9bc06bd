package skewproof;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.stream.IntStream;
import kafka.cluster.Partition;
import kafka.server.BrokerServer;
import kafka.server.ControllerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.raft.LeaderAndEpoch;
import org.apache.kafka.server.BrokerLifecycleManager;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import scala.Option;

/**
 * A Kafka server in this process, whose controller and broker are started separately.
 *
 * <p>Only this, {@link Fetches}, {@link Commits}, {@link Elections}, {@link Patience}, {@link Complaints},
 * {@link Accusers}, {@link Compaction}, {@link TopicSettings} and {@link InSync} use Kafka's internals. Check them when
 * Kafka is upgraded.
 */
final class Node {
    private final int id;
    private final KafkaRaftServer server;
    private final Option<ControllerServer> controller;
    private final Option<BrokerServer> broker;
    private final Set<String> awaited = new TreeSet<>();
    private final Field readyToUnfence = BrokerLifecycleManager.class.getDeclaredField("readyToUnfence");
    private final Field leadershipLock = Partition.class.getDeclaredField("leaderIsrUpdateLock");
    private final Method tryToCommit = Partition.class.getDeclaredMethod("maybeIncrementLeaderHW", UnifiedLog.class, long.class);
    private final SteadyTime time = new SteadyTime();

    Node(int id, Properties settings) throws ReflectiveOperationException {
        this.id = id;
        server = new KafkaRaftServer(KafkaConfig.fromProps(settings, false), time);
        controller = part("controller");
        broker = part("broker");
        readyToUnfence.setAccessible(true);
        leadershipLock.setAccessible(true);
        tryToCommit.setAccessible(true);
    }

    @SuppressWarnings("unchecked")
    private <T> Option<T> part(String name) throws ReflectiveOperationException {
        Field field = KafkaRaftServer.class.getDeclaredField(name);
        field.setAccessible(true);
        return (Option<T>) field.get(server);
    }

    /** Returns once the controllers have a leader. */
    void startController() {
        controller.get().startup();
    }

    void startBroker() {
        broker.get().startup();
    }

    /**
     * Has the broker ask to be fenced in its heartbeats, until {@link #comeBack} has been called for everything that
     * it is waiting for. It does the same while it starts, and Kafka then moves its partitions at once.
     */
    synchronized void standAside(String waitingFor) {
        awaited.add(waitingFor);
        var lifecycle = broker.get().lifecycleManager();
        lifecycle.eventQueue().append(() -> readyToUnfence.setBoolean(lifecycle, false));
    }

    synchronized void comeBack(String waitingFor) {
        if (awaited.remove(waitingFor) && awaited.isEmpty()) {
            broker.get().lifecycleManager().setReadyToUnfence();
        }
    }

    /** What the broker is standing aside for. */
    synchronized List<String> awaited() {
        return List.copyOf(awaited);
    }

    /** Whether each partition that has three or more replicas has two in sync on other brokers. */
    boolean othersAreInSync() {
        return broker.get().metadataCache().currentImage().topics().topicsById().values().stream()
                .flatMap(topic -> topic.partitions().values().stream())
                .filter(partition -> partition.replicas.length >= 3)
                .allMatch(partition -> Arrays.stream(partition.isr).filter(other -> other != id).count() >= 2);
    }

    /** Whether some partition has a replica here and fewer than two elsewhere, so that it cannot do without this broker. */
    boolean holdsAScarceCopy() {
        return broker.get().metadataCache().currentImage().topics().topicsById().values().stream()
                .flatMap(topic -> topic.partitions().values().stream())
                .anyMatch(partition -> partition.replicas.length < 3 && Arrays.stream(partition.replicas).anyMatch(it -> it == id));
    }

    /** The names of the topics that hold Skewproof's logs. */
    List<String> logTopics() {
        return broker.get().metadataCache().currentImage().configs().resourceData().entrySet().stream()
                .filter(entry -> TopicSettings.belongsToALog(entry.getKey(), entry.getValue().data()))
                .map(entry -> entry.getKey().name())
                .toList();
    }

    void shutdown() {
        server.shutdown();
    }

    void awaitShutdown() {
        server.awaitShutdown();
    }

    /** The offset at which each of the broker's logs ends, by the name of its folder. */
    Map<String, Long> ends() {
        Map<String, Long> ends = new HashMap<>();
        broker.get().logManager().allLogs().forEach(log -> ends.put(log.dir().getName(), log.logEndOffset()));
        return ends;
    }

    /** The offset before which one of the broker's logs is committed, or 0 if it has no such log. */
    long committed(String partition) {
        return log(partition).map(UnifiedLog::highWatermark).orElse(0L);
    }

    /** The broker's own list, which damage to the file cannot reach. */
    Optional<Epochs> epochs(String partition) {
        return log(partition).map(log -> {
            var byStart = new TreeMap<Long, Integer>();
            log.leaderEpochCache().epochEntries().forEach(entry -> byStart.put(entry.startOffset(), entry.epoch()));
            return new Epochs(byStart, false, false);
        });
    }

    /** Whether the broker believes that it leads this partition. */
    boolean leads(String partition) {
        return log(partition).isPresent() && online(partition).filter(Partition::isLeader).isPresent();
    }

    /** A partition's replicas, as far as the broker knows. There are none if it has been deleted. */
    List<Integer> replicas(String topicId, int index) {
        var found = broker.get().metadataCache().currentImage().topics().getPartition(Uuid.fromString(topicId), index);
        return found == null ? List.of() : Arrays.stream(found.replicas).boxed().toList();
    }

    /** Has the broker commit what it can, if it leads. Kafka itself tries only when a log or the in-sync set changes. */
    void commit(String partition) throws ReflectiveOperationException {
        Partition online = online(partition).orElse(null);
        if (online == null) {
            return;
        }
        Lock lock = ((ReadWriteLock) leadershipLock.get(online)).readLock();
        lock.lock();
        try {
            Option<UnifiedLog> led = online.leaderLogIfLocal();
            if (led.isDefined()) {
                tryToCommit.invoke(online, led.get(), time.milliseconds());
            }
        } finally {
            lock.unlock();
        }
        online.tryCompleteDelayedRequests();
    }

    private Optional<Partition> online(String partition) {
        Option<Partition> found = broker.get().replicaManager().onlinePartition(parse(partition));
        return found.isDefined() ? Optional.of(found.get()) : Optional.empty();
    }

    private Optional<UnifiedLog> log(String partition) {
        return broker.get().logManager().getLog(parse(partition)).filter(log -> !log.config().compact);
    }

    private static TopicPartition parse(String partition) {
        int dash = partition.lastIndexOf('-');
        return new TopicPartition(partition.substring(0, dash), Integer.parseInt(partition.substring(dash + 1)));
    }

    Report.Quorum quorum() {
        var raft = controller.isEmpty() ? null : controller.get().sharedServer().raftManager();
        if (raft == null) {
            return null;
        }
        var client = raft.client();
        var election = client.leaderAndEpoch();
        // Kafka gives this very object until it has read its disk, which may well name a leader.
        if (election == LeaderAndEpoch.UNKNOWN) {
            return null;
        }
        long committed = client.highWatermark().orElse(-1);
        var cache = controller.get().metadataCache();
        MetadataImage image = cache == null ? MetadataImage.EMPTY : cache.currentImage();
        boolean current = election.isLeader(id) && committed >= 0 && image.offset() + 1 >= committed;
        return new Report.Quorum(
                election.leaderId().orElse(-1),
                election.epoch(),
                committed,
                current ? summarise(image) : null);
    }

    /** Has this node's controller give up its office, if it still holds the one of that epoch. */
    void resign(int epoch) {
        controller.get().sharedServer().raftManager().client().resign(epoch);
    }

    private static Report.Metadata summarise(MetadataImage image) {
        List<Report.Leaderless> leaderless = new ArrayList<>();
        int catchingUp = 0;
        for (TopicImage topic : image.topics().topicsById().values()) {
            for (var entry : topic.partitions().entrySet()) {
                var partition = entry.getValue();
                catchingUp += partition.isr.length < partition.replicas.length ? 1 : 0;
                if (!partition.hasLeader()) {
                    // Without eligible leader replicas, Kafka keeps the last leader in the in-sync set.
                    var heirs = IntStream.concat(Arrays.stream(partition.lastKnownElr), Arrays.stream(partition.isr));
                    leaderless.add(new Report.Leaderless(
                            topic.name(),
                            topic.id().toString(),
                            entry.getKey(),
                            Arrays.stream(partition.replicas).boxed().toList(),
                            heirs.boxed().toList()));
                }
            }
        }
        var unfenced = image.cluster().brokers().values().stream()
                .filter(broker -> !broker.fenced() && !broker.inControlledShutdown())
                .map(BrokerRegistration::id);
        return new Report.Metadata(unfenced.toList(), leaderless, catchingUp);
    }
}
