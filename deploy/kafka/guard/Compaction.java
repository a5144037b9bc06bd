package skewproof;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javassist.CannotCompileException;
import javassist.CtClass;
import javassist.NotFoundException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Marks a copy before compaction leaves the first gap in it, so that no gap is later taken for lost entries.
 *
 * <p>Kafka's own note of that comes too late: only when its cleaner has been through the whole partition. A follower
 * that copies a compacted leader has gaps, and no note, until its own cleaner has. So a call is added to both places.
 */
public final class Compaction {
    /** An empty file in the copy's folder. */
    static final String MARK = "compacted";

    private Compaction() {}

    /** Adds the calls to Kafka's log, which has not been loaded yet. */
    static void addTo(CtClass log) throws NotFoundException, CannotCompileException {
        log.getDeclaredMethod("replaceSegments").insertBefore("skewproof.Compaction.mark(this);");
        log.getDeclaredMethod("appendAsFollower").insertBefore("skewproof.Compaction.markIfSkipping(this, $1);");
    }

    static boolean isMarked(Path folder) {
        return Files.exists(folder.resolve(MARK));
    }

    /** Returns once the mark is on the disk. */
    public static void mark(UnifiedLog log) {
        Path folder = log.dir().toPath();
        try {
            synchronized (Compaction.class) {
                if (!isMarked(folder)) {
                    Disk.replace(folder.resolve(MARK), new byte[0]);
                }
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Marks a follower of a compacted topic that is about to skip offsets. */
    public static void markIfSkipping(UnifiedLog log, MemoryRecords records) {
        if (!log.config().compact) {
            return;
        }
        long end = log.logEndOffset();
        for (var batch : records.batches()) {
            if (batch.baseOffset() > end) {
                mark(log);
                return;
            }
            end = batch.nextOffset();
        }
    }
}
