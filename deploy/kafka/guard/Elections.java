package skewproof;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.NotFoundException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.controller.Controller;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a chosen broker a partition's leader.
 *
 * <p>Kafka's unclean election compares no logs: it takes the first live broker in the list of replicas. So
 * the chosen one is moved to the front for the election, and back afterwards to keep leaders spread.
 *
 * <p>The chosen one may die before the request arrives, and Kafka would then take the next, which may be behind. No
 * check by the sender can rule that out, so one is added to the controller: it elects the first replica or nobody.
 */
record Elections(Map<Integer, String> brokers, Tls tls) {
    private static final Logger LOG = LoggerFactory.getLogger(Elections.class);

    /** Checks, at the last moment, that Kafka has this order of replicas and that the first is live. */
    interface LastCheck {
        void confirm(List<Integer> order) throws Hold;
    }

    /** Adds the check to this node's controller. It fails if Kafka's class has already been loaded. */
    static void install() throws NotFoundException, CannotCompileException {
        CtClass manager = new ClassPool(true).get(Controller.class.getPackageName() + ".ReplicationControlManager");
        manager.getDeclaredMethod("electLeader").insertBefore("""
                if ($3 == org.apache.kafka.common.ElectionType.UNCLEAN && getTopicId($1) != null) {
                    org.apache.kafka.metadata.PartitionRegistration found = getPartition(getTopicId($1), $2);
                    if (found != null && !found.hasLeader() && !clusterControl.isActive(found.replicas[0])) {
                        return new org.apache.kafka.common.requests.ApiError(
                                org.apache.kafka.common.protocol.Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE,
                                "the first replica is not live");
                    }
                }""");
        manager.toClass(Controller.class);
    }

    void steer(Report.Leaderless leaderless, int winner, LastCheck check) throws Hold {
        var partition = new TopicPartition(leaderless.topic(), leaderless.index());
        List<Integer> order = new ArrayList<>(leaderless.replicas());
        order.remove(Integer.valueOf(winner));
        order.add(0, winner);
        Map<String, Object> settings = tls.forClientOf(brokers.get(winner));
        settings.putAll(Map.of("request.timeout.ms", 1000, "default.api.timeout.ms", 1000));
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
