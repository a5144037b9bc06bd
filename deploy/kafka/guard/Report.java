package skewproof;

import java.util.List;

/**
 * What a guard says about its node.
 *
 * @param waitingFor why the node is held back, if it is
 * @param quorum what its controller knows, or null if none is running here
 * @param damage what is wrong with its copies, and could not be repaired
 */
record Report(Stage stage, String waitingFor, Quorum quorum, List<String> damage) {
    enum Stage {
        /** Neither the controller nor the broker has started. */
        HELD,
        /** The controller has started, if the node has one. The broker has not. */
        VOTING,
        SERVING
    }

    /**
     * @param leader the active controller, or -1
     * @param committed how much of the metadata log is known to be committed, or -1
     * @param metadata null except on an active controller that has applied all that is committed
     */
    record Quorum(int leader, int epoch, long committed, Metadata metadata) {}

    /**
     * @param unfenced the brokers that Kafka would let lead
     * @param catchingUp how many partitions have a replica that is not in sync
     */
    record Metadata(List<Integer> unfenced, List<Leaderless> leaderless, int catchingUp) {}

    /** @param heirs the brokers that Kafka would make leader, whatever their disks hold */
    record Leaderless(String topic, String topicId, int index, List<Integer> replicas, List<Integer> heirs) {
        String name() {
            return topic + "-" + index;
        }
    }
}
