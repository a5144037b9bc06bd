package skewproof;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Decides when this node's controller may start.
 *
 * <p>A controller with an old or empty disk has forgotten entries that were committed with its help. If it
 * votes for another that never had them, they are lost. No node can tell that its own disk is old, so every
 * controller waits until its vote can do no harm, which is so in three cases:
 *
 * <ol>
 *   <li>the other two both hold all that is committed;
 *   <li>no log is further on than its own;
 *   <li>the furthest is running, and the third is not and is further behind, so it will wait for case 1.
 * </ol>
 *
 * <p>It may also have forgotten that it voted or led, which no log shows. See {@link QuorumState}.
 */
record ControllerGate(int self, List<Integer> voters, Peers peers, Disk disk) {
    void check() throws Hold, IOException {
        List<Integer> others = voters.stream().filter(id -> id != self).toList();
        Map<Integer, Report> reports = peers.reports(others);
        if (reports.size() == others.size() && agree(reports)) {
            Report.Quorum agreed = leaderAmong(reports).orElseThrow();
            QuorumState.of(disk).follow(agreed.leader(), agreed.epoch());
            return;
        }
        Map<Integer, Position> positions = peers.metadataPositions(voters);
        Position own = positions.get(self);
        if (peers.isVouchedFor() && positions.size() < voters.size() && positions.containsValue(Position.EMPTY)) {
            throw new Hold("the missing node, because one of the other two has an empty disk");
        }
        Position furthest = positions.values().stream().reduce(own, Position::furthest);
        if (own.isBehind(furthest)) {
            checkBehind(furthest, others, positions, reports);
        }
        int latest = furthest.epoch();
        for (int id : others) {
            latest = positions.containsKey(id) ? Math.max(latest, peers.controllerEpoch(id)) : latest;
        }
        QuorumState.of(disk).moveBeyond(latest);
    }

    private void checkBehind(
            Position furthest, List<Integer> others, Map<Integer, Position> positions, Map<Integer, Report> reports)
            throws Hold {
        int ahead = others.stream().filter(id -> furthest.equals(positions.get(id))).findFirst().orElseThrow();
        int third = others.get(1 - others.indexOf(ahead));
        Report.Quorum running = reports.containsKey(ahead) ? reports.get(ahead).quorum() : null;
        if (running == null || (positions.containsKey(third) && !waitsForUs(third, positions, reports))) {
            throw new Hold("the other controllers to elect a leader, because this one's log is behind");
        }
    }

    private boolean waitsForUs(int id, Map<Integer, Position> positions, Map<Integer, Report> reports) {
        int order = positions.get(id).compareTo(positions.get(self));
        boolean held = reports.containsKey(id) && reports.get(id).stage() == Report.Stage.HELD;
        return held && (order < 0 || (order == 0 && id > self));
    }

    /** Whether one of these controllers leads, and all hold what it has committed. */
    private static boolean agree(Map<Integer, Report> reports) {
        var quorums = reports.values().stream().map(Report::quorum).toList();
        return leaderAmong(reports)
                .filter(leader -> quorums.stream().allMatch(quorum -> quorum != null
                        && quorum.epoch() == leader.epoch()
                        && quorum.committed() >= leader.committed()))
                .isPresent();
    }

    private static Optional<Report.Quorum> leaderAmong(Map<Integer, Report> reports) {
        for (var entry : reports.entrySet()) {
            var quorum = entry.getValue().quorum();
            if (quorum != null && quorum.leader() == entry.getKey() && quorum.committed() >= 0) {
                return Optional.of(quorum);
            }
        }
        return Optional.empty();
    }
}
