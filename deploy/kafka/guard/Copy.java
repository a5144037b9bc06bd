package skewproof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of one partition.
 *
 * <p>A damaged batch is overwritten with another node's copy of it. Where that is not possible, the copy is cut short at
 * the flaw before Kafka starts. That turns it into an old disk, which the gates know how to handle: it cannot lead while
 * another goes further, and Kafka fills it again from the leader. Whatever is overwritten or cut off is kept in a folder
 * beside the data, in case it was the only good copy of later entries, and as a record that the disk has failed.
 *
 * @param hasGaps whether offsets may be skipped, as in a compacted topic
 */
record Copy(Path folder, boolean hasGaps) {
    private static final Logger LOG = LoggerFactory.getLogger(Copy.class);
    private static final List<String> INDEXES = List.of(".index", ".timeindex", ".txnindex");
    private static final Pattern TOPIC_ID = Pattern.compile("topic_id: ([\\w-]+)");
    /** Bounds the work on one segment. */
    private static final int MOST_REPAIRS = 1024;

    /** The other nodes' copies. */
    interface Others {
        /** What each has as the batch at this offset. */
        List<byte[]> batches(Copy copy, long offset);
    }

    String name() {
        return folder.getFileName().toString();
    }

    /** Oldest first. */
    List<Segment> segments() throws IOException {
        return Disk.list(folder, "\\d{20}\\.log").stream().map(Segment::of).toList();
    }

    Optional<Segment> segmentOf(long offset) throws IOException {
        return segments().stream().filter(it -> it.base() <= offset).reduce((older, newer) -> newer);
    }

    /** Where the next segment starts, if there is one, and otherwise the greatest offset. */
    long baseAfter(Segment segment) throws IOException {
        return segments().stream().mapToLong(Segment::base).filter(base -> base > segment.base()).min().orElse(Long.MAX_VALUE);
    }

    /** The id of the topic that the folder belongs to, or a word that is no topic's id. */
    String topicId() {
        try {
            Matcher id = TOPIC_ID.matcher(Files.readString(folder.resolve("partition.metadata"), ISO_8859_1));
            return id.find() ? id.group(1) : "unknown";
        } catch (IOException unreadable) {
            return "unknown";
        }
    }

    /** The bytes of the batch that starts at this offset. There are none unless it is here and intact. */
    byte[] batch(long offset) throws IOException {
        Optional<Segment> segment = segmentOf(offset);
        return segment.isEmpty() ? new byte[0] : segment.get().batch(Epochs.read(folder, hasGaps), offset);
    }

    /** The end of the last intact batch. */
    Position lastBatch() throws IOException {
        Epochs epochs = Epochs.read(folder, hasGaps);
        List<Segment> segments = segments();
        for (int i = segments.size() - 1; i >= 0; i--) {
            Segment.Scan scan = segments.get(i).scan(epochs, Long.MAX_VALUE);
            if (scan.bytes() > 0) {
                return scan.end();
            }
        }
        return Position.EMPTY;
    }

    /** How far the copy goes. */
    Position position() throws IOException {
        List<Segment> segments = segments();
        Position last = lastBatch();
        if (last.equals(Position.EMPTY) && !segments.isEmpty()) { // Everything may have been trimmed.
            last = new Position(-1, segments.get(0).base());
        }
        // An epoch counts from when it began here, even with no entry yet: its leader had all that was
        // acknowledged before. So a deposed leader's unacknowledged tail does not put it ahead.
        Integer begun = Epochs.read(folder, hasGaps).byStart().get(last.offset());
        boolean counts = begun != null && !segments.isEmpty() && endsCleanly(segments, last.offset());
        return counts ? last.furthest(new Position(begun, last.offset())) : last;
    }

    /** A running node's copy may stop at a flaw, and then the epoch that is listed there may be the flaw. */
    private boolean endsCleanly(List<Segment> segments, long end) throws IOException {
        Segment newest = segments.get(segments.size() - 1);
        Segment.Scan scan = newest.scan(Epochs.read(folder, hasGaps), Long.MAX_VALUE);
        return scan.flaw() == null && scan.end().offset() == end;
    }

    /**
     * Repairs what it can of a segment, up to the offset {@code until}, and returns the last scan. Kafka may be running,
     * if that much has been committed.
     */
    Segment.Scan repair(Segment segment, Epochs epochs, long until, Others others) throws IOException {
        Segment.Scan scan = segment.scan(epochs, until);
        for (int repairs = 0; repairs < MOST_REPAIRS; repairs++) {
            if (scan.flaw() != null && replaceBatch(segment, scan, epochs, others)) {
                LOG.warn("Repaired {} {}. Replace this broker's disk", name(), scan.describe());
            } else if (scan.flaw() == null && scan.badIndexEntry() >= 0) {
                segment.voidIndexEntry(scan.badIndexEntry());
                LOG.warn("Repaired entry {} of the index of {}", scan.badIndexEntry(), segment.file());
            } else {
                break;
            }
            scan = segment.scan(epochs, until);
        }
        return scan;
    }

    private boolean replaceBatch(Segment segment, Segment.Scan at, Epochs epochs, Others others) throws IOException {
        for (byte[] batch : others.batches(this, at.end().offset())) {
            if (segment.belongs(batch, at, epochs)) {
                Files.write(setAside("repaired-at", at).resolve("batch"), segment.read(at.bytes(), batch.length));
                segment.write(at.bytes(), batch);
                return true;
            }
        }
        return false;
    }

    /** Has the next {@link #mend} read all of the copy, even if the node is killed first. */
    void noteDamage() throws IOException {
        Disk.replace(note(), new byte[0]);
    }

    /**
     * Repairs the copy, and cuts it at the first flaw that remains. Kafka must not be running.
     *
     * <p>Kafka will itself cut the copy at a flaw in a segment that goes beyond {@code recoveryPoint}, so those are
     * read whole. Of older ones only the end is read, which shows a gap. A start then takes no longer for a long log.
     */
    void mend(long recoveryPoint, Others others) throws IOException {
        long thoroughFrom = Files.exists(note()) ? 0 : recoveryPoint;
        Epochs epochs = Epochs.read(folder, hasGaps);
        List<Segment> segments = segments();
        if (epochs.byStart().isEmpty()) {
            Files.deleteIfExists(folder.resolve(Epochs.FILE));
        }
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            List<Segment> later = segments.subList(i + 1, segments.size());
            long next = later.isEmpty() ? Long.MAX_VALUE : later.get(0).base();
            if (next <= thoroughFrom && segment.leadsTo(epochs, next)) {
                continue;
            }
            Segment.Scan scan = repair(segment, epochs, Long.MAX_VALUE, others);
            if (scan.flaw() != null || (!later.isEmpty() && scan.end().offset() != next)) {
                Path aside = setAside("cut-at", scan);
                LOG.warn("Cutting {} {}. The rest is moved to {}", name(), scan.describe(), aside);
                cut(segment, scan.bytes(), later, aside);
                epochs.saveBefore(folder, scan.end().offset());
                break;
            }
        }
        Files.deleteIfExists(note());
    }

    /** Works back from the end, so that the flaw is found again if this is interrupted. */
    private void cut(Segment segment, long bytes, List<Segment> later, Path aside) throws IOException {
        for (int i = later.size() - 1; i >= 0; i--) {
            Path file = later.get(i).file();
            dropIndexes(later.get(i));
            Files.move(file, aside.resolve(file.getFileName()));
        }
        dropIndexes(segment);
        Disk.sync(folder);
        Path rest = aside.resolve(segment.file().getFileName() + ".from-byte-" + bytes);
        try (var from = FileChannel.open(segment.file(), READ, WRITE); var to = FileChannel.open(rest, CREATE_NEW, WRITE)) {
            for (long at = bytes; at < from.size(); ) {
                at += from.transferTo(at, from.size() - at, to);
            }
            to.force(true);
            Disk.sync(aside);
            from.truncate(bytes).force(true);
        }
    }

    private static void dropIndexes(Segment segment) throws IOException {
        for (String suffix : INDEXES) {
            Files.deleteIfExists(segment.sibling(suffix));
        }
    }

    private Path setAside(String action, Segment.Scan at) throws IOException {
        String name = String.join("-", name(), action, "" + at.end().offset(), "" + System.currentTimeMillis());
        return Files.createDirectories(folder.getParent().resolveSibling("set-aside").resolve(name));
    }

    private Path note() {
        return folder.resolve("damaged");
    }
}
