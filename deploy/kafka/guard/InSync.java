package skewproof;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.metadata.MetadataRecordSerde;

/**
 * Finds in the controllers' log which brokers held all that a partition has committed.
 *
 * <p>A new leader commits entries of earlier epochs without appending any, and then no follower's disk shows that they
 * are committed. But a leader commits only what all that are in sync hold. So the last two or more that were in sync
 * together had everything, and one of their disks is good. Kafka forgets who they were as they restart; its log does not.
 */
final class InSync {
    private InSync() {}

    /** Those brokers, and any that has led alone since. There are none if the log no longer goes back that far. */
    static Set<Integer> last(Disk disk, long committed, String topicId, int index) throws IOException {
        Set<Integer> last = new TreeSet<>();
        for (Segment segment : new Copy(disk.dir().resolve(Disk.METADATA), false).segments()) {
            for (var batch : MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(segment.file()))).batches()) {
                if (batch.isControlBatch() || batch.lastOffset() >= committed) {
                    continue;
                }
                batch.ensureValid();
                for (var record : batch) {
                    var change = MetadataRecordSerde.INSTANCE.read(new ByteBufferAccessor(record.value()), record.valueSize());
                    List<Integer> inSync = named(change.message(), topicId, index);
                    if (inSync.size() >= 2) {
                        last = new TreeSet<>(inSync);
                    } else if (!last.isEmpty()) {
                        last.addAll(inSync);
                    }
                }
            }
        }
        return last;
    }

    /** The brokers that a record says are in sync in this partition, if it says. */
    private static List<Integer> named(ApiMessage record, String topicId, int index) {
        if (record instanceof PartitionRecord made) {
            return made.partitionId() == index && made.topicId().toString().equals(topicId) ? made.isr() : List.of();
        }
        if (record instanceof PartitionChangeRecord changed && changed.isr() != null) {
            return changed.partitionId() == index && changed.topicId().toString().equals(topicId) ? changed.isr() : List.of();
        }
        return List.of();
    }
}
