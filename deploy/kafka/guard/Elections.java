package skewproof;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a chosen broker a partition's leader.
 *
 * <p>Kafka's unclean election compares no logs: it takes the first live broker in the list of replicas. So
 * the chosen one is moved to the front for the election, and back afterwards to keep leaders spread.
 */
record Elections(Map<Integer, String> brokers) {
    private static final Logger LOG = LoggerFactory.getLogger(Elections.class);

    /** Checks, at the last moment, that Kafka has this order of replicas and that the first is live. */
    interface LastCheck {
        void confirm(List<Integer> order) throws Hold;
    }

    void steer(Report.Leaderless leaderless, int winner, LastCheck check) throws Hold {
        var partition = new TopicPartition(leaderless.topic(), leaderless.index());
        List<Integer> order = new ArrayList<>(leaderless.replicas());
        order.remove(Integer.valueOf(winner));
        order.add(0, winner);
        Map<String, Object> settings = Map.of(
                "bootstrap.servers", brokers.get(winner), "request.timeout.ms", 1000, "default.api.timeout.ms", 1000);
        try (Admin admin = Admin.create(settings)) {
            reorder(admin, partition, order);
            check.confirm(order);
            admin.electLeaders(ElectionType.UNCLEAN, Set.of(partition)).all().get();
            LOG.info("Elected broker {}, whose copy of {} is the furthest on", winner, partition);
            reorder(admin, partition, leaderless.replicas());
        } catch (ExecutionException | InterruptedException | KafkaException failure) {
            throw new Hold("the election of broker " + winner + " for " + partition + ": " + failure.getMessage());
        }
    }

    private static void reorder(Admin admin, TopicPartition partition, List<Integer> replicas)
            throws ExecutionException, InterruptedException {
        var reassignment = Optional.of(new NewPartitionReassignment(replicas));
        admin.alterPartitionReassignments(Map.of(partition, reassignment)).all().get();
    }
}
