package skewproof;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.NotFoundException;
import kafka.server.ControllerServer;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.AuthHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node's broker out of service for as long as Skewproof's nodes say that it gives them no answer.
 *
 * <p>Kafka keeps a leader that its followers can reach, and {@link Reach} asks only other brokers. So a node tells the
 * brokers that it does reach, by asking them to describe a topic named {@code skewproof-cannot-reach-ID}. That needs
 * no other port, and a broker without a guard only says that there is no such topic.
 *
 * <p>Only {@link Accusers} are heard. A complaint cannot be checked, so it is heeded only while that stops no partition: every
 * other broker is in service, and two others are in sync wherever this one has a copy. The broker returns as soon as that is no longer so.
 * Each says that it is out of service before it asks the others for the last time, so no two stand aside together.
 */
public final class Complaints {
    private static final Logger LOG = LoggerFactory.getLogger(Complaints.class);
    private static final String REASON = "Skewproof's nodes to be able to connect to its broker";
    /** The same as in crates/storage/log/src/kafka/complaints.rs. */
    private static final Pattern COMPLAINT = Pattern.compile("skewproof-cannot-reach-(\\d{1,9})");
    private static final Duration PAUSE = Duration.ofMillis(200);
    /** A node goes on complaining for about a second after a fault has ended. */
    private static final Duration TOLERATED = Duration.ofSeconds(2);
    /** Complaints have ceased if there is none for this long. */
    private static final Duration LAPSE = Duration.ofSeconds(3);
    private static volatile Complaints installed;

    private final int self;
    private final List<Integer> others;
    private final Peers peers;
    private final Node node;
    private final Accusers accusers;
    /** When each other broker was last complained of here. */
    private final Map<Integer, Long> heard = new ConcurrentHashMap<>();
    private volatile boolean hasTurn;

    Complaints(int self, List<Integer> others, Peers peers, Node node, Accusers accusers) {
        this.self = self;
        this.others = others;
        this.peers = peers;
        this.node = node;
        this.accusers = accusers;
        installed = this;
    }

    /** Has the broker pass its requests on, and its answers to {@link TopicSettings}. It fails if Kafka's class has already been loaded. */
    static void install() throws NotFoundException, CannotCompileException {
        CtClass helper = new ClassPool(true).get(ControllerServer.class.getPackageName() + ".ConfigHelper");
        var describe = helper.getDeclaredMethod("handleDescribeConfigsRequest");
        describe.insertBefore("skewproof.Complaints.hear($1, $2);");
        describe.insertAfter("skewproof.TopicSettings.announceGuard($_);");
        helper.toClass(ControllerServer.class);
    }

    /** Notes the complaints in a request to describe settings, if it has any. */
    public static void hear(Request request, AuthHelper rights) {
        for (var resource : request.body(DescribeConfigsRequest.class).data().resources()) {
            Matcher complaint = COMPLAINT.matcher(resource.resourceName());
            if (complaint.matches()
                    && installed.others.contains(Integer.valueOf(complaint.group(1)))
                    && installed.accusers.include(request.context(), rights)) {
                installed.heard.put(Integer.valueOf(complaint.group(1)), System.nanoTime());
            }
        }
    }

    /** How long ago another broker was last complained of here. */
    long sinceLatestMs(int broker) {
        Long at = heard.get(broker);
        return at == null ? Long.MAX_VALUE : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - at);
    }

    /** Whether this broker stands aside for complaints, or is about to. */
    boolean hasTurn() {
        return hasTurn;
    }

    /** Takes the broker out of service and brings it back. Never returns. */
    void watch() {
        OptionalLong accusedAt = OptionalLong.empty();
        for (; ; pause()) {
            OptionalLong latest = heededComplaint();
            if (latest.isEmpty() && hasTurn) {
                LOG.info("Serving again: the complaints have ceased, or the other brokers need this one");
                node.comeBack(REASON);
                hasTurn = false;
            }
            if (latest.isEmpty() || accusedAt.isEmpty()) {
                accusedAt = latest.isEmpty() ? latest : OptionalLong.of(System.nanoTime());
            } else if (!hasTurn && latest.getAsLong() - accusedAt.getAsLong() >= TOLERATED.toNanos()) {
                tryToStandAside();
            }
        }
    }

    private void tryToStandAside() {
        hasTurn = true;
        if (heededComplaint().isEmpty()) {
            hasTurn = false;
            return;
        }
        LOG.warn("Skewproof's nodes cannot connect to this broker, so it stands aside until they can");
        node.standAside(REASON);
    }

    /** When this broker was last complained of, if that was lately and the others can do without it. */
    private OptionalLong heededComplaint() {
        long asked = System.nanoTime();
        long agoMs = Long.MAX_VALUE;
        for (int id : others) {
            Optional<Long> said = peers.sinceComplaintMs(id, self);
            if (said.isEmpty()) {
                return OptionalLong.empty();
            }
            agoMs = Math.min(agoMs, said.get());
        }
        boolean isHeeded = agoMs < LAPSE.toMillis() && node.othersAreInSync() && !node.holdsAScarceCopy();
        return isHeeded ? OptionalLong.of(asked - TimeUnit.MILLISECONDS.toNanos(agoMs)) : OptionalLong.empty();
    }

    /** It varies, so that two brokers do not keep giving way to each other. */
    private static void pause() {
        LockSupport.parkNanos(PAUSE.toNanos() + ThreadLocalRandom.current().nextLong(PAUSE.toNanos() / 2));
    }
}
