package skewproof;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves each of a returning node's copies against the other nodes', and sets aside those that fail.
 *
 * <p>Kafka believes all that comes before a copy's end, and a copy that leads makes the others match it. So until
 * every copy here is proved, the broker does not start, and nobody is told how far they go. {@link Copy#mend} has
 * already read every byte, and left an unbroken run of intact batches. Two things remain that no disk can show of itself:
 *
 * <ul>
 *   <li>that the batches are this log's, and not another's with the same offsets;
 *   <li>that what comes before them was trimmed, and not lost.
 * </ul>
 *
 * <p>A copy that passes is at worst behind, which {@link BrokerGate} and Kafka know how to handle.
 *
 * <p>Other topics may be far too large to read at each start. Their copies are only cut at a {@link Hole}.
 */
final class Proof {
    private static final Logger LOG = LoggerFactory.getLogger(Proof.class);

    /**
     * What a node holds of a partition.
     *
     * @param start where its first segment starts
     * @param listedStart where its list of epochs starts, which Kafka moves up to each trim before it deletes segments
     * @param end the end of its last intact batch
     * @param leads whether its broker is the partition's leader
     * @param mixed whether a segment and its time index are from different logs
     */
    record Extent(long start, long listedStart, Position end, boolean leads, boolean mixed) {
        static final Extent NOTHING = new Extent(0, 0, Position.EMPTY, false, false);

        boolean knowsOfTrimTo(long offset) {
            return Math.max(start, listedStart) >= offset;
        }

        /** Whether this goes as far as the other, and shows no sign of a lost or a foreign segment. */
        boolean replaces(Extent other) {
            return !mixed && listedStart >= start && end.epoch() >= other.end.epoch() && end.offset() >= other.end.offset();
        }
    }

    private final Disk disk;
    private final Peers peers;
    private final List<Integer> others;
    private final Set<Copy> judged = new HashSet<>();
    private volatile boolean isDone;

    Proof(Disk disk, Peers peers, List<Integer> others) {
        this.disk = disk;
        this.peers = peers;
        this.others = others;
    }

    boolean isDone() {
        return isDone;
    }

    /** Returns once every copy is proved or set aside. The broker must not be running. */
    void complete(List<Report.Leaderless> leaderless) throws Hold, IOException {
        if (isDone) {
            return;
        }
        Map<Integer, Report> reports = peers.reports(others);
        for (Copy copy : disk.checkedCopies()) {
            if (copy.name().equals(Disk.METADATA) || judged.contains(copy)) {
                continue;
            }
            Optional<String> fault = fault(copy, reports, replicas(copy, leaderless));
            if (fault.isPresent()) {
                copy.setAsideWhole(fault.get());
            } else {
                copy.completeEpochs();
            }
            judged.add(copy);
        }
        LOG.info("Compared {} copies with the other nodes'", judged.size());
        for (Copy copy : disk.uncompactedCopies()) {
            Optional<Hole> hole = judged.contains(copy) ? Optional.empty() : Hole.firstIn(copy);
            if (hole.isPresent() && isLoss(copy, hole.get(), witnesses(copy, reports, replicas(copy, leaderless)))) {
                copy.cutAt(hole.get().segment(), hole.get().scan());
            }
            judged.add(copy);
        }
        isDone = true;
    }

    /** A copy's replicas, if its partition has no leader. */
    private static Optional<List<Integer>> replicas(Copy copy, List<Report.Leaderless> leaderless) {
        return leaderless.stream().filter(partition -> partition.name().equals(copy.name())).findFirst().map(Report.Leaderless::replicas);
    }

    /**
     * Whether another node has entries that a hole lacks, in a copy that shows no compaction and will not be cut itself.
     * It may only have been slower to compact, so it must also be able to take this copy's place. If it is behind, two
     * such copies are needed.
     */
    private boolean isLoss(Copy copy, Hole hole, Map<Integer, Extent> witnesses) throws Hold, IOException {
        Position own = copy.lastBatch();
        int behind = 0;
        for (var witness : witnesses.entrySet()) {
            Extent other = witness.getValue();
            long last = Math.min(hole.until(), other.end().offset()) - 1;
            if (last >= hole.from() && peers.holdsUnbroken(witness.getKey(), copy, last)) {
                boolean goesAsFar = other.end().epoch() >= own.epoch() && other.end().offset() >= own.offset();
                if (other.leads() || goesAsFar || ++behind == 2) {
                    return true;
                }
            }
        }
        return false;
    }

    private Optional<String> fault(Copy copy, Map<Integer, Report> reports, Optional<List<Integer>> leaderless)
            throws Hold, IOException {
        Extent own = copy.extent(false);
        if (own.end().offset() == 0) {
            return Optional.empty();
        }
        Map<Integer, Extent> witnesses = witnesses(copy, reports, leaderless);
        for (int id : List.copyOf(witnesses.keySet())) {
            List<Long> disputed = disputes(copy, own, id, witnesses.get(id));
            if (disputed.isEmpty()) {
                continue;
            }
            Extent rival = witnesses.remove(id);
            Optional<Boolean> isBacked = isBacked(copy, disputed, witnesses.keySet());
            // A third copy decides. Failing that, one that serves has been proved, and one at odds with itself is wrong.
            boolean rivalServes = reports.get(id).stage() == Report.Stage.SERVING;
            if (isBacked.isEmpty() && !rivalServes && own.mixed() == rival.mixed()) {
                throw new Hold("an operator: its copy of " + copy.name() + " and node " + id + "'s differ at offset "
                        + disputed.get(0) + ", and nothing shows which is right. Empty the disk that has another log's files");
            }
            if (!isBacked.orElse(!rivalServes && rival.mixed())) {
                return Optional.of("its batch at offset " + disputed.get(0) + " is not node " + id + "'s");
            }
        }
        return lacksItsStart(own, List.copyOf(witnesses.values()))
                ? Optional.of("it starts at offset " + own.start() + ", and no other node knows of such a trim")
                : Optional.empty();
    }

    /** A leader's word is enough. Without one every replica must answer, for the silent one may be the whole one. */
    private Map<Integer, Extent> witnesses(Copy copy, Map<Integer, Report> reports, Optional<List<Integer>> leaderless)
            throws Hold {
        Map<Integer, Extent> extents = new HashMap<>();
        for (int id : reports.keySet()) {
            peers.extent(id, copy).ifPresent(extent -> extents.put(id, extent));
        }
        if (leaderless.isPresent() || extents.values().stream().noneMatch(Extent::leads)) {
            for (int id : others) {
                if (!extents.containsKey(id) && leaderless.orElse(others).contains(id)) {
                    peers.excuse(id);
                }
            }
        }
        return extents;
    }

    /**
     * Where another node has a different batch in the same epoch, which cannot happen in one log. A file is one log's
     * or another's, so it is enough to compare both ends of what the two have of each segment.
     */
    private List<Long> disputes(Copy copy, Extent own, int id, Extent other) throws Hold, IOException {
        Set<Long> offsets = new TreeSet<>();
        long commonEnd = Math.min(own.end().offset(), other.end().offset());
        for (Segment segment : copy.segments()) {
            long first = Math.max(segment.base(), other.start());
            long last = Math.min(copy.baseAfter(segment), commonEnd) - 1;
            if (first <= last) {
                offsets.addAll(List.of(first, last));
            }
        }
        List<Long> disputed = new ArrayList<>();
        for (long offset : offsets) {
            if (copy.mark(offset).contradicts(peers.mark(id, copy, offset))) {
                disputed.add(offset);
            }
        }
        return disputed;
    }

    /** Whether a third node has this copy's batch at a disputed offset, if it has one of that epoch. */
    private Optional<Boolean> isBacked(Copy copy, List<Long> disputed, Set<Integer> thirds) throws Hold, IOException {
        for (long offset : disputed) {
            Segment.Mark own = copy.mark(offset);
            for (int id : thirds) {
                Segment.Mark third = peers.mark(id, copy, offset);
                if (third.epoch() == own.epoch()) {
                    return Optional.of(third.equals(own));
                }
            }
        }
        return Optional.empty();
    }

    /**
     * If another node knows of the trim it is real, since only one disk is bad. If none does, this may still be the
     * one whole copy, with one of the others behind and the other old. So it is given up only if its own list of epochs
     * shows that segments are missing, or if another node has all that it has, in a copy that will not be set aside next.
     */
    private static boolean lacksItsStart(Extent own, List<Extent> others) {
        if (others.stream().anyMatch(other -> other.knowsOfTrimTo(own.start()))) {
            return false;
        }
        return others.stream()
                .filter(other -> other.end().offset() > 0)
                .anyMatch(other -> own.listedStart() < own.start() || other.leads() || other.replaces(own));
    }
}
