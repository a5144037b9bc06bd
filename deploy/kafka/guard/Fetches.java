package skewproof;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.NotFoundException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.storage.internals.log.FetchDataInfo;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Checks the broker's answer to each fetch, so that no reader or follower is given entries under the wrong offsets.
 *
 * <p>A batch's first offset and length are outside its checksum, and Kafka trusts both. That does two kinds of harm.
 *
 * <ul>
 *   <li>A client drops the entries that come before the offset it asked for. So from a batch whose offset is a little
 *       wrong it gets the offsets that it expects, with other entries under them, and it has no way to tell.
 *   <li>A leader records a follower's progress as the offset at which its answer starts, and not the one that was asked
 *       for. When it finds nothing it answers with the end of its log, and so acknowledges entries that only it holds.
 * </ul>
 *
 * <p>So an answer may not start after the offset that was asked for, and it holds a batch only if the offsets that follow
 * the batch start where its own end. What follows is the next batch, the next segment, or the end of the log, which Kafka
 * keeps in memory. Those are stored apart from the batch, so one damaged byte cannot change both sides of the comparison.
 * It can condemn the good batch before the damaged one, which a reader then takes from another broker.
 *
 * <p>Kafka has no plug-in for this, so a call is added to {@code UnifiedLog.read} as that class is loaded.
 */
public final class Fetches {
    /** For each partition, the offset of the last fetch that was refused. */
    private static final Map<String, Long> REFUSED = new ConcurrentHashMap<>();
    private static volatile Predicate<String> isChecked;

    private Fetches() {}

    /** Has fetches of these partitions checked, and adds {@link Commits} and {@link Compaction}. It fails if Kafka's log is loaded. */
    static void install(Predicate<String> partitions) throws NotFoundException, CannotCompileException {
        isChecked = partitions;
        CtClass log = new ClassPool(true).get(LogConfig.class.getPackageName() + ".UnifiedLog");
        log.getDeclaredMethod("read").insertAfter("$_ = skewproof.Fetches.check(this, $1, $_);");
        Commits.addTo(log);
        Compaction.addTo(log);
        log.toClass(LogConfig.class);
    }

    /** The offset at which a fetch of this partition has been refused since the last call, if one has. */
    static Optional<Long> takeRefusal(String partition) {
        return Optional.ofNullable(REFUSED.remove(partition));
    }

    /** The answer to a fetch from {@code offset}, up to its first batch that is in doubt. */
    public static FetchDataInfo check(UnifiedLog log, long offset, FetchDataInfo answer) throws IOException {
        if (log.config().compact || !isChecked.test(log.dir().getName())) {
            return answer;
        }
        if (answer.fetchOffsetMetadata.messageOffset > offset) {
            throw refusal(log, offset);
        }
        if (!(answer.records instanceof FileRecords records) || records.sizeInBytes() == 0) {
            return answer;
        }
        long sound = soundBytes(log, records, answer.fetchOffsetMetadata);
        if (sound == 0) {
            throw refusal(log, offset);
        }
        return sound >= records.sizeInBytes()
                ? answer
                : new FetchDataInfo(
                        answer.fetchOffsetMetadata,
                        records.slice(0, (int) sound),
                        answer.firstEntryIncomplete,
                        answer.abortedTransactions);
    }

    /** The size of the batches that pass, from the first on. An answer may end in the middle of the last. */
    private static long soundBytes(UnifiedLog log, FileRecords records, LogOffsetMetadata start) throws IOException {
        // This is taken after the answer was made, so every batch that starts in the answer ends by it.
        LogOffsetMetadata logEnd = log.logEndOffsetMetadata();
        long first = start.relativePositionInSegment;
        long bytes = first;
        ByteBuffer header = header(records, bytes);
        while (bytes - first < records.sizeInBytes() && !header.hasRemaining()) {
            long end = header.getLong(0) + header.getInt(Segment.LAST_OFFSET_DELTA) + 1;
            long next = bytes + Segment.LEADER_EPOCH + header.getInt(Segment.LENGTH);
            if (next < bytes + Segment.HEADER_BYTES) {
                break;
            }
            boolean isFollowed;
            if (logEnd.onSameSegment(start) && next >= logEnd.relativePositionInSegment) {
                isFollowed = next == logEnd.relativePositionInSegment && end == logEnd.messageOffset;
            } else if ((header = header(records, next)).hasRemaining()) {
                isFollowed = next == records.channel().size() && end == baseAfter(log, start.segmentBaseOffset);
            } else {
                isFollowed = end == header.getLong(0);
            }
            if (!isFollowed) {
                break;
            }
            bytes = next;
        }
        return bytes - first;
    }

    /** The buffer has room left if the file ends first. */
    private static ByteBuffer header(FileRecords records, long bytes) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(Segment.HEADER_BYTES);
        while (header.hasRemaining() && records.channel().read(header, bytes + header.position()) > 0) {}
        return header;
    }

    private static long baseAfter(UnifiedLog log, long base) {
        var later = log.logSegments(base, Long.MAX_VALUE).stream().mapToLong(LogSegment::baseOffset);
        return later.filter(other -> other > base).min().orElse(-1);
    }

    private static CorruptRecordException refusal(UnifiedLog log, long offset) {
        REFUSED.put(log.dir().getName(), offset);
        return new CorruptRecordException(log.dir().getName() + " is damaged near offset " + offset);
    }
}
