package skewproof;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides when this node's broker may start, and finds leaders for partitions that have none.
 *
 * <p>When every replica of a partition has crashed, Kafka gives it to its last leader, the <i>heir</i>,
 * whatever that broker's disk now holds, and the others cut their logs to match. So an heir starts only if no
 * copy is further on than its own. Otherwise it first has the furthest copy elected, and is then heir no more.
 * A broker that is not an heir is harmless: Kafka will not let it lead before it has caught up. Either way, its
 * copies must first pass the {@link Proof}.
 *
 * <p>Only a running broker can be elected, so heirs may each be waiting for another. The first of them then takes the
 * furthest copies of its own partitions by a {@link Handover}.
 */
record BrokerGate(int self, List<Integer> voters, Peers peers, Proof proof, Elections elections, Handover handover) {
    void check() throws Hold, IOException {
        handover.discardDraft();
        proof.complete(metadata().leaderless());
        Report.Metadata metadata = metadata();
        if (metadata.unfenced().contains(self)) {
            // Until then it can still become an heir.
            throw new Hold("Kafka to notice that this broker had stopped");
        }
        boolean elected = false;
        Hold hold = null;
        Map<Report.Leaderless, List<Integer>> behindHeirs = new HashMap<>();
        for (Report.Leaderless partition : metadata.leaderless()) {
            if (!partition.heirs().contains(self)) {
                continue;
            }
            List<Integer> serving = serving(partition.replicas());
            List<Integer> furthest = furthest(partition);
            if (furthest.contains(self)) {
                continue;
            }
            if (furthest.stream().allMatch(id -> isHeir(id, metadata))) {
                behindHeirs.put(partition, furthest);
                continue;
            }
            try {
                elect(partition, furthest, serving);
                elected = true;
            } catch (Hold later) {
                hold = later;
            }
        }
        if (hold != null || elected) {
            throw hold != null ? hold : new Hold("the new leaders to be confirmed");
        }
        Set<Integer> stuck = behindHeirs.isEmpty() ? Set.of() : stuck(metadata);
        for (var behind : behindHeirs.entrySet()) {
            if (!stuck.containsAll(behind.getValue()) || Collections.min(stuck) != self) {
                throw awaiting(behind.getValue(), behind.getKey());
            }
            takeFurthest(behind.getKey());
        }
    }

    /** Elects the furthest copy of each leaderless partition, and returns once none is left. */
    void recover() throws Hold {
        List<Report.Leaderless> leaderless = metadata().leaderless();
        for (Report.Leaderless partition : leaderless) {
            List<Integer> serving = serving(partition.replicas());
            elect(partition, furthest(partition), serving);
        }
        if (!leaderless.isEmpty()) {
            throw new Hold("the new leaders to be confirmed");
        }
    }

    private static boolean isHeir(int id, Report.Metadata metadata) {
        return !metadata.unfenced().contains(id)
                && metadata.leaderless().stream().anyMatch(partition -> partition.heirs().contains(id));
    }

    /** The heirs that would never start, because each needs another of them to start first. */
    private Set<Integer> stuck(Report.Metadata metadata) throws Hold {
        // For each heir and each partition in which it is behind, the nodes of which it needs one.
        Map<Integer, List<List<Integer>>> needs = new HashMap<>();
        for (Report.Leaderless partition : metadata.leaderless()) {
            Map<Integer, Position> positions = peers.positions(partition);
            List<Integer> furthest = furthest(partition, positions);
            for (int id : partition.heirs()) {
                if (positions.containsKey(id) && isHeir(id, metadata) && !furthest.contains(id)) {
                    needs.computeIfAbsent(id, unused -> new ArrayList<>()).add(furthest);
                }
            }
        }
        Set<Integer> stuck = new HashSet<>(needs.keySet());
        for (int round = 0; round < needs.size(); round++) {
            stuck.removeIf(id -> needs.get(id).stream().noneMatch(stuck::containsAll));
        }
        return stuck;
    }

    /** An epoch with no batch is left out, as it would be once its broker had started: see {@link #elect}. */
    private void takeFurthest(Report.Leaderless partition) throws Hold, IOException {
        Map<Integer, Position> ends = peers.batchesEnds(partition);
        List<Integer> furthest = furthest(partition, ends);
        if (!furthest.contains(self)) {
            handover.take(furthest.get(0), partition, ends.get(furthest.get(0)));
            throw new Hold("its new copy of " + partition.name() + " to be compared");
        }
    }

    private List<Integer> furthest(Report.Leaderless partition) throws Hold {
        return furthest(partition, peers.positions(partition));
    }

    /** The copies that hold the most. A later epoch does not outweigh entries that only those last {@link InSync} have. */
    private List<Integer> furthest(Report.Leaderless partition, Map<Integer, Position> ends) throws Hold {
        Map<Integer, Position> positions = new HashMap<>(ends);
        Map<Integer, Position> ranks = ranks(partition, positions);
        List<Integer> furthest = furthest(partition, positions, ranks);
        Set<Integer> parted = new HashSet<>();
        for (int id : positions.keySet()) {
            if (!furthest.contains(id) && hasWhatAnotherLacks(partition, positions, id, furthest.get(0))) {
                parted.add(id);
            }
        }
        if (parted.isEmpty()) {
            return furthest;
        }
        positions.keySet().retainAll(peers.lastInSync(activeController().leader(), partition));
        List<Integer> furthestInSync = furthest(partition, positions, ranks);
        return furthestInSync.stream().anyMatch(parted::contains) ? furthestInSync : furthest;
    }

    /** A copy that holds all that a leader began with counts as being in that leader's epoch: see {@link EpochStarts}. */
    private Map<Integer, Position> ranks(Report.Leaderless partition, Map<Integer, Position> positions) throws Hold {
        Set<EpochStarts.Note> notes = new HashSet<>();
        for (int id : positions.keySet()) {
            notes.addAll(peers.epochStarts(id, partition));
        }
        Map<Integer, Position> ranks = new HashMap<>(positions);
        for (int id : positions.keySet()) {
            for (EpochStarts.Note note : notes) {
                boolean wouldRaise = ranks.get(id).isBehind(note.rank()) && positions.get(id).offset() >= note.end().offset();
                if (wouldRaise && holdsOrHasTrimmed(partition, id, note.end())) {
                    ranks.put(id, note.rank());
                }
            }
        }
        return ranks;
    }

    /**
     * Two copies with a batch of the same epoch at an offset are the same up to there. Compaction may have removed or
     * moved that batch, but it leaves the list of epochs as it was.
     */
    private boolean holdsOrHasTrimmed(Report.Leaderless partition, int id, Position end) throws Hold {
        Segment.Mark mark = peers.mark(id, partition, end.offset() - 1);
        if (!mark.equals(Segment.Mark.NONE)) {
            return mark.epoch() == end.epoch();
        }
        return peers.listedEpoch(id, partition, end.offset() - 1) == end.epoch() || peers.start(id, partition) >= end.offset();
    }

    private boolean hasWhatAnotherLacks(Report.Leaderless partition, Map<Integer, Position> positions, int id, int other)
            throws Hold {
        long last = positions.get(id).offset() - 1;
        if (last >= positions.get(other).offset()) {
            return true;
        }
        Segment.Mark own = last < 0 ? Segment.Mark.NONE : peers.mark(id, partition, last);
        return !own.equals(Segment.Mark.NONE) && !own.equals(peers.mark(other, partition, last));
    }

    private static List<Integer> furthest(
            Report.Leaderless partition, Map<Integer, Position> positions, Map<Integer, Position> ranks) {
        // A copy that was trimmed to its end has no epoch. Only what is committed is trimmed, so a shorter one is behind.
        long trimmed = positions.values().stream().filter(end -> end.epoch() < 0).mapToLong(Position::offset).max().orElse(0);
        List<Integer> candidates = partition.replicas().stream()
                .filter(id -> positions.containsKey(id) && positions.get(id).offset() >= trimmed)
                .toList();
        var order = Comparator.<Integer, Position>comparing(ranks::get).thenComparing(positions::get);
        return candidates.stream().filter(id -> candidates.stream().allMatch(other -> order.compare(id, other) >= 0)).toList();
    }

    /**
     * @param servingBefore those that served before the copies were compared. Any other may have been put ahead by an
     *     epoch with no batch, which only one line of one file attests, and which Kafka drops as it starts.
     */
    private void elect(Report.Leaderless partition, List<Integer> candidates, List<Integer> servingBefore) throws Hold {
        List<Integer> serving = serving(candidates.stream().filter(servingBefore::contains).toList());
        if (serving.isEmpty()) {
            throw awaiting(candidates, partition);
        }
        int winner = serving.get(0);
        elections.steer(partition, winner, order -> {
            Report.Metadata now = metadata();
            boolean reordered = now.leaderless().stream()
                    .anyMatch(found -> found.name().equals(partition.name()) && found.replicas().equals(order));
            if (!reordered || !now.unfenced().contains(winner)) {
                throw new Hold("broker " + winner + " to be first in line for " + partition.name());
            }
        });
    }

    private static Hold awaiting(List<Integer> furthest, Report.Leaderless partition) {
        return new Hold("one of brokers " + furthest + ", which hold the most of " + partition.name());
    }

    private List<Integer> serving(List<Integer> ids) {
        return ids.stream().filter(this::isServing).toList();
    }

    private boolean isServing(int id) {
        return peers.report(id).filter(report -> report.stage() == Report.Stage.SERVING).isPresent();
    }

    private Report.Metadata metadata() throws Hold {
        return activeController().metadata();
    }

    /** What the active controller knows, if a majority agree that it is the active one. */
    private Report.Quorum activeController() throws Hold {
        var quorums = peers.reports(voters).values().stream()
                .map(Report::quorum)
                .filter(quorum -> quorum != null)
                .toList();
        for (Report.Quorum active : quorums) {
            long backers = quorums.stream().filter(quorum -> quorum.epoch() == active.epoch()).count();
            if (active.metadata() != null && 2 * backers > voters.size()) {
                return active;
            }
        }
        throw new Hold("an active controller");
    }
}
