package skewproof;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Offsets that are missing between two segments of a topic that is not Skewproof's.
 *
 * <p>A backup that is copied over newer files leaves one, and so does a lost segment. Kafka takes it for the work of
 * compaction, and readers pass over it without a word. It may be just that, so the {@link Proof} asks the other nodes.
 *
 * @param scan where the batches of {@code segment} stop
 * @param until where the next segment starts
 */
record Hole(Segment segment, Segment.Scan scan, long until) {
    long from() {
        return scan.end().offset();
    }

    /** It reads only the end of each segment, unless that looks wrong. */
    static Optional<Hole> firstIn(Copy copy) throws IOException {
        List<Segment> segments = copy.segments();
        for (int i = 0; i + 1 < segments.size(); i++) {
            Segment segment = segments.get(i);
            long next = segments.get(i + 1).base();
            if (!segment.endsAt(next)) {
                Segment.Scan scan = segment.scan(Epochs.read(copy.folder(), true), Long.MAX_VALUE);
                if (scan.end().offset() < next) {
                    return Optional.of(new Hole(segment, scan, next));
                }
            }
        }
        return Optional.empty();
    }
}
