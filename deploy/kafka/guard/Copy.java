package skewproof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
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
    private static final Pattern TOPIC_ID = Pattern.compile("version: 0\ntopic_id: ([\\w-]{22})\n?");
    private static final String NO_TOPIC = "unknown";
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
            return id.matches() ? id.group(1) : NO_TOPIC;
        } catch (IOException unreadable) {
            return NO_TOPIC;
        }
    }

    /** The bytes of the batch that starts at this offset. There are none unless it is here and intact. */
    byte[] batch(long offset) throws IOException {
        Optional<Segment> segment = segmentOf(offset);
        return segment.isEmpty() ? new byte[0] : segment.get().batch(Epochs.read(folder, hasGaps), offset);
    }

    /** See {@link Segment#mark}. */
    Segment.Mark mark(long offset) throws IOException {
        Optional<Segment> segment = segmentOf(offset);
        return segment.isEmpty() ? Segment.Mark.NONE : segment.get().mark(Epochs.read(folder, hasGaps), offset);
    }

    Proof.Extent extent(boolean leads) throws IOException {
        List<Segment> segments = segments();
        if (segments.isEmpty()) {
            return Proof.Extent.NOTHING;
        }
        long start = segments.get(0).base();
        var listed = Epochs.read(folder, hasGaps).byStart();
        Position end = lastBatch().furthest(new Position(-1, start));
        boolean mixed = false;
        for (Segment segment : segments) {
            mixed |= segment.beliesItsTimeIndex();
        }
        return new Proof.Extent(start, listed.isEmpty() ? start : listed.firstKey(), end, leads, mixed);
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

    /** How far the copy goes, leaving out any epoch that has no batch. */
    Position batchesEnd() throws IOException {
        List<Segment> segments = segments();
        Position last = lastBatch();
        // Everything may have been trimmed.
        return last.equals(Position.EMPTY) && !segments.isEmpty() ? new Position(-1, segments.get(0).base()) : last;
    }

    /** How far the copy goes. */
    Position position() throws IOException {
        List<Segment> segments = segments();
        Position last = batchesEnd();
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
                Files.write(setAside("repaired-at", at.end().offset()).resolve("batch"), segment.read(at.bytes(), batch.length));
                segment.write(at.bytes(), batch);
                return true;
            }
        }
        return false;
    }

    /**
     * Reads all of the copy, repairs it, and cuts it at the first flaw that remains. Kafka must not be running. What is
     * left is an unbroken run of intact batches, so Kafka's own recovery finds nothing more to cut.
     */
    void mend(Others others) throws IOException {
        Epochs epochs = Epochs.read(folder, hasGaps);
        List<Segment> segments = segments();
        if (!name().equals(Disk.METADATA) && (epochs.isLost() || topicId().equals(NO_TOPIC))) {
            setAsideWhole("its list of epochs or its topic's id is unreadable");
            return;
        }
        if (epochs.isLost()) {
            Files.deleteIfExists(folder.resolve(Epochs.FILE));
        }
        for (int i = 0; i < segments.size(); i++) {
            Segment segment = segments.get(i);
            List<Segment> later = segments.subList(i + 1, segments.size());
            Segment.Scan scan = segment.scan(epochs, Long.MAX_VALUE);
            if (scan.flaw() != null || scan.badIndexEntry() >= 0) {
                Files.deleteIfExists(segment.sibling(".index")); // Kafka makes it again.
                scan = repair(segment, epochs, Long.MAX_VALUE, others);
            }
            if (scan.flaw() != null || (!later.isEmpty() && scan.end().offset() != later.get(0).base())) {
                cutAt(segment, scan);
                break;
            }
        }
    }

    /** Sets aside all that follows the place where a scan of this segment stopped. Kafka must not be running. */
    void cutAt(Segment segment, Segment.Scan scan) throws IOException {
        Epochs epochs = Epochs.read(folder, hasGaps);
        Path aside = setAside("cut-at", scan.end().offset());
        LOG.warn("Cutting {} {}. The rest is moved to {}", name(), scan.describe(), aside);
        cut(segment, scan.bytes(), segments().stream().filter(later -> later.base() > segment.base()).toList(), aside);
        epochs.saveBefore(folder, scan.end().offset());
    }

    /**
     * Lists the epochs afresh if the list covers no batch. Kafka would empty it, and could then not tell a follower
     * where their logs part. The copy must have been mended.
     */
    void completeEpochs() throws IOException {
        var listed = Epochs.read(folder, hasGaps).byStart();
        long end = lastBatch().offset();
        if (end > 0 && listed.headMap(end).isEmpty()) {
            var found = new TreeMap<Long, Integer>();
            for (Segment segment : segments()) {
                segment.listEpochs(found);
            }
            if (listed.getOrDefault(end, -1) > found.lastEntry().getValue()) {
                found.put(end, listed.get(end));
            }
            new Epochs(found, hasGaps, false).saveBefore(folder, Long.MAX_VALUE);
        }
    }

    /** Moves the whole copy away, newest segment first, so that its fault is found again if this is interrupted. */
    void setAsideWhole(String fault) throws IOException {
        List<Path> files = new ArrayList<>(segments().stream().map(Segment::file).toList());
        Collections.reverse(files);
        // A crash can leave a new folder half made, and that is no sign of a bad disk.
        boolean isUnused = files.stream().allMatch(file -> file.toFile().length() == 0 && Segment.of(file).base() == 0);
        files.addAll(Disk.list(folder, "(?!\\d{20}\\.log$).*"));
        if (isUnused) {
            for (Path file : files) {
                Files.delete(file);
            }
        } else {
            Path aside = setAside("whole-from", segments().get(0).base());
            LOG.warn("Moving all of {} to {}, because {}", name(), aside, fault);
            for (Path file : files) {
                Disk.sync(Files.move(file, aside.resolve(file.getFileName())));
            }
            Disk.sync(aside);
        }
        Files.delete(folder);
        Disk.sync(folder.getParent());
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

    private Path setAside(String action, long offset) throws IOException {
        String name = String.join("-", name(), action, "" + offset, "" + System.currentTimeMillis());
        return Files.createDirectories(folder.getParent().resolveSibling("set-aside").resolve(name));
    }
}
