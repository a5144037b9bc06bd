package skewproof;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node's broker out of service for as long as its disk is much slower than the others'.
 *
 * <p>Every append waits for an fsync on every replica that is in sync. Kafka drops a follower that falls seconds
 * behind, but it never replaces a slow leader. So this times a small fsync several times a second, and compares the
 * times with those of the other nodes. If only its own are slow, it has Kafka fence the broker. Kafka does the same
 * after a network fault, so a wrong judgement costs a failover and cannot lose an entry.
 *
 * <p>A broker stands aside only while every partition has two other replicas in sync, and returns as soon as that is
 * no longer so. Brokers whose disks are all slow therefore all stay.
 */
final class SlowDisk {
    private static final Logger LOG = LoggerFactory.getLogger(SlowDisk.class);
    private static final String REASON = "its disk to be as fast as the others'";
    private static final Duration PAUSE = Duration.ofMillis(100);
    /** A disk is slow if every fsync for {@link #WINDOW} has taken this long, and the others' {@link #RATIO} times less. */
    private static final Duration SLOW = Duration.ofMillis(40);
    /** Long enough to outlast one stalled fsync, or a moment without CPU, which a busy machine often has. */
    private static final Duration WINDOW = Duration.ofSeconds(2);
    private static final int RATIO = 5;
    /** How long the disk must be fast before the broker returns. This doubles if it soon has to stand aside again. */
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(3);
    private static final Duration MAX_PROBATION = Duration.ofSeconds(60);

    private final Path file;
    private final List<Integer> others;
    private final Peers peers;
    private final Node node;
    private final Deque<Trial> trials = new ArrayDeque<>();
    private long runningSince;
    private boolean isRunning;

    private record Trial(long endedAt, long nanos) {}

    /** The shortest and the median time of a node's recent fsyncs. */
    record Times(long shortestNanos, long medianNanos) {
        boolean isFarSlowerThan(Times other) {
            return shortestNanos >= SLOW.toNanos() && other.medianNanos * RATIO <= shortestNanos;
        }
    }

    SlowDisk(Disk disk, List<Integer> others, Peers peers, Node node) {
        this.file = disk.dir().resolve("skewproof-fsync-trial");
        this.others = others;
        this.peers = peers;
        this.node = node;
    }

    /** Times fsyncs. Never returns. */
    void measure() {
        for (; ; LockSupport.parkNanos(PAUSE.toNanos())) {
            beginTrial();
            try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
                channel.write(ByteBuffer.allocate(512), 0);
                channel.force(true);
            } catch (IOException failure) {
                // Kafka itself stops a broker whose disk fails or is full.
                LOG.debug("Cannot time the disk", failure);
            }
            endTrial();
        }
    }

    private synchronized void beginTrial() {
        runningSince = System.nanoTime();
        isRunning = true;
    }

    private synchronized void endTrial() {
        long now = System.nanoTime();
        isRunning = false;
        trials.add(new Trial(now, now - runningSince));
        while (now - trials.getFirst().endedAt() > WINDOW.toNanos()) {
            trials.removeFirst();
        }
    }

    /** If no fsync has ended within the window, the one that is running is all that is known. */
    synchronized Times times() {
        long now = System.nanoTime();
        long[] recent = trials.stream()
                .filter(trial -> now - trial.endedAt() <= WINDOW.toNanos())
                .mapToLong(Trial::nanos)
                .sorted()
                .toArray();
        long running = isRunning ? now - runningSince : 0;
        return recent.length == 0 ? new Times(running, running) : new Times(recent[0], recent[recent.length / 2]);
    }

    /** Takes the broker out of service and brings it back. Never returns. */
    void watch() {
        long probation = FIRST_PROBATION.toNanos();
        long slowAt = System.nanoTime() - 2 * MAX_PROBATION.toNanos();
        // The first trials, which also create the file, are too few to judge by.
        LockSupport.parkNanos(WINDOW.toNanos());
        for (boolean isAside = false; ; LockSupport.parkNanos(PAUSE.toNanos())) {
            Times own = times();
            long sinceSlow = System.nanoTime() - slowAt;
            if (!isAside && own.shortestNanos() < SLOW.toNanos()) {
                continue;
            }
            List<Times> serving = others.stream().map(peers::diskTimes).flatMap(Optional::stream).toList();
            boolean isSlow = serving.stream().filter(own::isFarSlowerThan).count() >= 2;
            boolean isSpare = serving.size() >= 2 && node.othersAreInSync();
            if (!isAside && isSlow && isSpare) {
                probation = sinceSlow < probation + MAX_PROBATION.toNanos()
                        ? Math.min(2 * probation, MAX_PROBATION.toNanos())
                        : FIRST_PROBATION.toNanos();
                LOG.warn("An fsync takes {} ms here, so this broker stands aside until its disk is faster",
                        own.shortestNanos() / 1_000_000);
                node.standAside(REASON);
                isAside = true;
            } else if (isAside && (!isSpare || (!isSlow && sinceSlow > probation))) {
                LOG.info(isSpare ? "Serving again: the disk has recovered" : "Serving again: the other brokers need this one");
                node.comeBack(REASON);
                isAside = false;
            }
            if (isAside && isSlow) {
                slowAt = System.nanoTime();
            }
        }
    }
}
