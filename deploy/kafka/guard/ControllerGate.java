package skewproof;

import java.util.List;
import java.util.Map;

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
 */
record ControllerGate(int self, List<Integer> voters, Peers peers) {
    void check() throws Hold {
        List<Integer> others = voters.stream().filter(id -> id != self).toList();
        Map<Integer, Report> reports = peers.reports(others);
        if (reports.size() == others.size() && agree(reports)) {
            return;
        }
        Map<Integer, Position> positions = peers.metadataPositions(voters);
        Position own = positions.get(self);
        if (peers.isVouchedFor() && positions.size() < voters.size() && positions.containsValue(Position.EMPTY)) {
            throw new Hold("the missing node, because one of the other two has an empty disk");
        }
        Position furthest = positions.values().stream().reduce(own, Position::furthest);
        if (own.equals(furthest)) {
            return;
        }
        for (int id : others) {
            Position position = positions.get(id);
            if (position == null) {
                continue;
            }
            boolean held = reports.containsKey(id) && reports.get(id).stage() == Report.Stage.HELD;
            boolean ranksBelow = position.isBehind(own) || (position.equals(own) && id > self);
            if (position.equals(furthest) ? held : !(held && ranksBelow)) {
                throw new Hold("the other controllers to elect a leader, because this one's log is behind");
            }
        }
    }

    /** Whether one of these controllers leads, and all hold what it has committed. */
    private static boolean agree(Map<Integer, Report> reports) {
        var quorums = reports.values().stream().map(Report::quorum).toList();
        for (var entry : reports.entrySet()) {
            var leader = entry.getValue().quorum();
            if (leader != null && leader.leader() == entry.getKey() && leader.committed() >= 0) {
                return quorums.stream().allMatch(quorum -> quorum != null
                        && quorum.epoch() == leader.epoch()
                        && quorum.committed() >= leader.committed());
            }
        }
        return false;
    }
}
