package skewproof;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a running node's copies, slowly and for ever, and repairs what is damaged from the other nodes' copies.
 *
 * <p>Skewproof's readers go round a damaged batch, but a broker that copies from this one cannot. It stops there, and
 * appends wait for it. So a place where another node's copy has stopped is checked at once, and so is one where
 * {@link Fetches} has refused a fetch.
 *
 * <p>Only committed entries are read or written. Kafka never changes those, so no lock is needed.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final Duration STEP = Duration.ofMillis(500);
    private static final long BYTES_A_STEP = 8 << 20;
    private static final Duration BETWEEN_PASSES = Duration.ofSeconds(10);

    private record Visit(Copy copy, Segment segment) {}

    private final Disk disk;
    private final Node node;
    private final Peers peers;
    private final List<Integer> others;
    private final Map<Visit, String> damage = new ConcurrentHashMap<>();
    private final Deque<Visit> pass = new ArrayDeque<>();
    /** Where each other node's copies ended at the last step. */
    private final Map<Integer, Map<String, Long>> lastEnds = new HashMap<>();
    private long passStarted = System.nanoTime();
    private long allowance;

    Scrubber(Disk disk, Node node, Peers peers, List<Integer> others) {
        this.disk = disk;
        this.node = node;
        this.peers = peers;
        this.others = others;
    }

    /** The damage that could not be repaired. */
    List<String> damage() {
        return damage.values().stream().sorted().toList();
    }

    /** Never returns. */
    void run() {
        for (; ; LockSupport.parkNanos(STEP.toNanos())) {
            try {
                List<Copy> copies = disk.checkedCopies();
                checkWhereFetchesWereRefused(copies);
                checkWhereOthersHaveStopped(copies);
                continuePass(copies);
            } catch (IOException | RuntimeException failure) {
                LOG.warn("Cannot check the disk", failure);
            }
        }
    }

    private void checkWhereFetchesWereRefused(List<Copy> copies) throws IOException {
        for (Copy copy : copies) {
            Optional<Long> offset = Fetches.takeRefusal(copy.name());
            Optional<Segment> segment = offset.isPresent() ? copy.segmentOf(offset.get()) : Optional.empty();
            if (segment.isPresent()) {
                check(new Visit(copy, segment.get()));
            }
        }
    }

    private void checkWhereOthersHaveStopped(List<Copy> copies) throws IOException {
        Map<String, Long> own = node.ends();
        for (int id : others) {
            Map<String, Long> ends = peers.ends(id);
            Map<String, Long> before = Optional.ofNullable(lastEnds.put(id, ends)).orElse(Map.of());
            for (Copy copy : copies) {
                Long end = ends.get(copy.name());
                if (end != null && end.equals(before.get(copy.name())) && end < own.getOrDefault(copy.name(), 0L)) {
                    Optional<Segment> segment = copy.segmentOf(end);
                    Optional<Epochs> epochs = node.epochs(copy.name());
                    long until = Math.min(end + 1, node.committed(copy.name()));
                    if (segment.isPresent() && epochs.isPresent() && !segment.get().leadsTo(epochs.get(), until)) {
                        check(new Visit(copy, segment.get()));
                    }
                }
            }
        }
    }

    private void continuePass(List<Copy> copies) throws IOException {
        if (pass.isEmpty() && System.nanoTime() - passStarted >= BETWEEN_PASSES.toNanos()) {
            passStarted = System.nanoTime();
            damage.keySet().removeIf(visit -> !visit.segment().file().toFile().exists());
            for (Copy copy : copies) {
                copy.segments().forEach(segment -> pass.add(new Visit(copy, segment)));
            }
        }
        allowance = Math.min(allowance + BYTES_A_STEP, BYTES_A_STEP);
        while (allowance > 0 && !pass.isEmpty()) {
            Visit visit = pass.remove();
            allowance -= visit.segment().file().toFile().length();
            check(visit);
        }
    }

    private void check(Visit visit) throws IOException {
        Copy copy = visit.copy();
        // In this order, the list of epochs is sure to cover all that is committed.
        long until = Math.min(node.committed(copy.name()), copy.baseAfter(visit.segment()));
        Optional<Epochs> epochs = node.epochs(copy.name());
        if (epochs.isEmpty()) {
            return;
        }
        try {
            Segment.Scan scan = copy.repair(visit.segment(), epochs.get(), until, this::goodBatches);
            if (scan.end().offset() >= until && scan.badIndexEntry() < 0) {
                damage.remove(visit);
                return;
            }
            String flaw = copy.name() + " is damaged " + scan.describe();
            if (!flaw.equals(damage.put(visit, flaw))) {
                LOG.error("{}, and no other node has given a good copy", flaw);
            }
        } catch (NoSuchFileException trimmed) {
            damage.remove(visit);
        }
    }

    private List<byte[]> goodBatches(Copy copy, long offset) {
        return others.stream().flatMap(id -> peers.batch(id, copy, offset).stream()).toList();
    }
}
