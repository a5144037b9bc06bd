package skewproof;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import kafka.server.BrokerServer;
import kafka.server.ControllerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.raft.LeaderAndEpoch;
import scala.Option;

/**
 * An unmodified Kafka server in this process, whose controller and broker are started separately.
 *
 * <p>This is the only class that uses Kafka's internals, and the one to check when Kafka is upgraded.
 */
final class Node {
    private final int id;
    private final KafkaRaftServer server;
    private final Option<ControllerServer> controller;
    private final Option<BrokerServer> broker;
    private CountDownLatch held = new CountDownLatch(0);

    Node(int id, Properties settings) throws ReflectiveOperationException {
        this.id = id;
        server = new KafkaRaftServer(KafkaConfig.fromProps(settings, false), new SteadyTime());
        controller = part("controller");
        broker = part("broker");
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

    /** Keeps the broker from sending heartbeats, so that Kafka fences it, until {@link #resumeHeartbeats}. */
    synchronized void holdHeartbeats() {
        var resumed = new CountDownLatch(1);
        held = resumed;
        broker.get().lifecycleManager().eventQueue().append(resumed::await);
    }

    synchronized void resumeHeartbeats() {
        held.countDown();
    }

    synchronized boolean holdsHeartbeats() {
        return held.getCount() > 0;
    }

    void shutdown() {
        resumeHeartbeats();
        server.shutdown();
    }

    void awaitShutdown() {
        server.awaitShutdown();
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
