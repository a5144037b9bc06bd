package skewproof;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javassist.CannotCompileException;
import javassist.CtClass;
import javassist.NotFoundException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a leader commit nothing until two disks show its epoch, in any topic that needs two replicas in sync.
 *
 * <p>Kafka commits a new leader's older entries without appending any. The copies that hold them then end in an earlier
 * epoch than that of a leader in between, whose entries were never committed, and which would win an election.
 *
 * <p>So a leader commits the log that it began with all at once, and in one of two ways: together with a batch of its own
 * epoch, or after a note of that log is in the {@link EpochStarts} of its own disk and of another replica's.
 *
 * <p>Kafka has no plug-in for this, so a call is added to {@code UnifiedLog.maybeIncrementHighWatermark}.
 */
public final class Commits {
    private static final Logger LOG = LoggerFactory.getLogger(Commits.class);
    /** How often each other guard is offered the notes, in case it has missed or lost some. */
    private static final Duration OFFERS = Duration.ofMillis(500);
    private static volatile Commits installed;

    private final int self;
    private final EpochStarts starts;
    private final Node node;
    private final Peers peers;
    private final Reach reach;
    /** By partition, the note that a commit is waiting for, and the latest that is on two disks. */
    private final Map<String, EpochStarts.Note> awaited = new ConcurrentHashMap<>();
    private final Map<String, EpochStarts.Note> shared = new ConcurrentHashMap<>();
    /** Wakes the thread that serves each other node. */
    private final Map<Integer, Semaphore> bells = new ConcurrentHashMap<>();

    Commits(int self, EpochStarts starts, Node node, Peers peers, Reach reach) {
        this.self = self;
        this.starts = starts;
        this.node = node;
        this.peers = peers;
        this.reach = reach;
        installed = this;
    }

    /** Adds the call to Kafka's log, which has not been loaded yet. */
    static void addTo(CtClass log) throws NotFoundException, CannotCompileException {
        log.getDeclaredMethod("maybeIncrementHighWatermark")
                .insertBefore("if (!skewproof.Commits.allow(this, $1.messageOffset)) return java.util.Optional.empty();");
    }

    /** Whether the leader may commit what comes before this offset. If it may later, it is made to try again then. */
    public static boolean allow(UnifiedLog log, long offset) {
        EpochEntry own = log.leaderEpochCache().latestEntry().orElse(null);
        if (own == null || offset > own.startOffset() || offset <= log.highWatermark()) {
            return true;
        }
        return !installed.applyTo(log) || (offset == own.startOffset() && installed.isShared(log, own));
    }

    /** A topic that may commit on one disk alone would gain nothing, and must not be made to wait for a second. */
    private boolean applyTo(UnifiedLog log) {
        String topicId = log.topicId().orElse(Uuid.ZERO_UUID).toString();
        return log.config().minInSyncReplicas >= 2 && node.replicas(topicId, log.topicPartition().partition()).size() != 1;
    }

    private boolean isShared(UnifiedLog log, EpochEntry own) {
        OptionalInt lastEpoch = log.leaderEpochCache().epochForOffset(own.startOffset() - 1);
        if (lastEpoch.isEmpty()) {
            return true; // It has all been trimmed, so it was committed before.
        }
        String partition = log.dir().getName();
        var note = new EpochStarts.Note(
                log.topicId().orElse(Uuid.ZERO_UUID).toString(),
                log.topicPartition().partition(),
                own.epoch(),
                new Position(lastEpoch.getAsInt(), own.startOffset()),
                log.highWatermark());
        if (note.equals(shared.get(partition))) {
            return true;
        }
        if (!note.equals(awaited.put(partition, note))) {
            bells.values().forEach(Semaphore::release);
        }
        return false;
    }

    /** Keeps one other node supplied with this one's notes. Never returns. */
    void shareWith(int id) {
        Semaphore bell = bells.computeIfAbsent(id, unused -> new Semaphore(0));
        while (true) {
            try {
                offer(id);
            } catch (IOException | ReflectiveOperationException | RuntimeException failure) {
                LOG.warn("Cannot note where an epoch began", failure);
            }
            try {
                bell.tryAcquire(OFFERS.toMillis(), TimeUnit.MILLISECONDS);
                bell.drainPermits();
            } catch (InterruptedException ignored) {
                // The next offer is only early.
            }
        }
    }

    private void offer(int id) throws IOException, ReflectiveOperationException {
        Map<String, EpochStarts.Note> notes = Map.copyOf(awaited);
        starts.add(notes.values());
        boolean isTaken = peers.takesEpochStarts(id, self) || (!notes.isEmpty() && runsUnguarded(id));
        for (var entry : notes.entrySet()) {
            EpochStarts.Note note = entry.getValue();
            // An election hears only from replicas.
            List<Integer> replicas = node.replicas(note.topicId(), note.index());
            if (replicas.size() < 2 || (isTaken && replicas.contains(id))) {
                // A slower thread may bring an older note, which must not displace the one that is needed.
                awaited.computeIfPresent(entry.getKey(), (partition, latest) -> {
                    if (!latest.equals(note)) {
                        return latest;
                    }
                    shared.put(partition, note);
                    return null;
                });
                node.commit(entry.getKey());
            }
        }
    }

    /** Such a broker will never take a note. A guard listens from before its broker starts until their process ends. */
    private boolean runsUnguarded(int id) {
        return peers.refusesConnections(id) && reach.answers(id) && peers.refusesConnections(id);
    }
}
