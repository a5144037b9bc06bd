package skewproof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's data directory: how far each log in it goes, and what must be done to it before Kafka may start. */
record Disk(Path dir) {
    static final String METADATA = "__cluster_metadata-0";
    private static final String SKEWPROOF_PARTITION = ".*-(control|input|checkpoints)-\\d+";
    private static final Pattern DIRECTORY_ID = Pattern.compile("(?m)^directory\\.id=([\\w-]{22})$");
    /**
     * Kafka believes these files, and nothing checks them. It is safe without each.
     *
     * <ul>
     *   <li>The first says that the broker stopped cleanly, so that it may lead without being compared with the
     *       others. That was true of the files that were there then, and not of a backup that is copied over them.
     *   <li>If the second is too high, entries that were never committed can be read.
     * </ul>
     */
    private static final List<String> UNTRUSTED = List.of(".kafka_cleanshutdown", "replication-offset-checkpoint");
    private static final String START_OFFSETS = "log-start-offset-checkpoint";
    /** A topic, a partition and an offset. */
    private static final String OFFSET_ROW = "[\\w.-]+ \\d{1,9} \\d{1,18}";

    /** Leaves Kafka only what has been checked. Kafka must not be running. */
    void mend(Copy.Others others) throws IOException {
        for (String name : UNTRUSTED) {
            Files.deleteIfExists(dir.resolve(name));
        }
        keepConfirmedStarts();
        if (offsets("recovery-point-offset-checkpoint").isEmpty()) {
            Files.deleteIfExists(dir.resolve("recovery-point-offset-checkpoint"));
        }
        checkedCopies().parallelStream().forEach(copy -> {
            try {
                copy.mend(others);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
        sync(dir);
    }

    /**
     * If a start offset is too high, a leader trims the log, and its followers do likewise. Without one, the deleted
     * records of the first segment come back. That does Skewproof's partitions no harm, so theirs are dropped. Another
     * is kept if the copy's list of epochs starts there too, since Kafka moves that up with each trim.
     */
    private void keepConfirmedStarts() throws IOException {
        Predicate<String> isOurs = skewproofPartitions();
        List<String> kept = new ArrayList<>();
        for (String[] row : Table.read(dir.resolve(START_OFFSETS), OFFSET_ROW)) {
            String name = row[0] + "-" + row[1];
            var listed = Epochs.read(dir.resolve(name), true).byStart();
            if (!isOurs.test(name) && !listed.isEmpty() && listed.firstKey() == Long.parseLong(row[2])) {
                kept.add(String.join(" ", row));
            }
        }
        if (kept.isEmpty()) {
            Files.deleteIfExists(dir.resolve(START_OFFSETS));
        } else {
            Table.write(dir.resolve(START_OFFSETS), kept);
        }
    }

    /** The controller's log and Skewproof's partitions. Other topics may have gaps, and are only searched for a {@link Hole}. */
    List<Copy> checkedCopies() throws IOException {
        Predicate<String> isChecked = skewproofPartitions().or(METADATA::equals);
        return list(dir, ".*").stream()
                .map(folder -> new Copy(folder, false))
                .filter(copy -> isChecked.test(copy.name()))
                .toList();
    }

    /** The partitions of other topics, except those that have been compacted here. */
    List<Copy> uncompactedCopies() throws IOException {
        Predicate<String> isLeftOut = skewproofPartitions().or(METADATA::equals).or(compacted());
        return list(dir, "[\\w.-]+-\\d+").stream()
                .map(folder -> new Copy(folder, true))
                .filter(copy -> !isLeftOut.test(copy.name()))
                .toList();
    }

    /** Whether this disk's copy has a batch at an offset, has no {@link Hole}, and has never been compacted. */
    boolean holdsUnbroken(String name, String topicId, long offset) throws IOException {
        return !compacted().test(name)
                && !mark(name, topicId, offset).equals(Segment.Mark.NONE)
                && Hole.firstIn(new Copy(dir.resolve(name), true)).isEmpty();
    }

    /** Accepts the names of partitions that are named like Skewproof's, and have never been compacted. */
    Predicate<String> skewproofPartitions() throws IOException {
        return Pattern.compile(SKEWPROOF_PARTITION).asMatchPredicate().and(compacted().negate());
    }

    /** The random id that this disk was given when it was formatted, or "" if that cannot be read. */
    String id() throws IOException {
        Path file = dir.resolve("meta.properties");
        Matcher id = DIRECTORY_ID.matcher(Files.exists(file) ? Files.readString(file, ISO_8859_1) : "");
        return id.find() ? id.group(1) : "";
    }

    /** The controller's log, or its latest snapshot. */
    Position metadata() throws IOException {
        Path folder = dir.resolve(METADATA);
        Position position = new Copy(folder, false).lastBatch();
        for (Path snapshot : list(folder, "\\d+-\\d+\\.checkpoint")) {
            String[] name = snapshot.getFileName().toString().split("[-.]");
            long offset = Long.parseLong(name[0]);
            if (offset > 0) {
                position = position.furthest(new Position(Integer.parseInt(name[1]), offset));
            }
        }
        return position;
    }

    /** A partition's log. Kafka discards a folder that does not have its topic's id, so that counts as none. */
    Optional<Copy> partition(String name, String topicId) throws IOException {
        Path folder = dir.resolve(name);
        Copy checked = new Copy(folder, false);
        if (!checked.topicId().equals(topicId)) {
            return Optional.empty();
        }
        return Optional.of(skewproofPartitions().test(name) ? checked : new Copy(folder, true));
    }

    /** See {@link Copy#batch}. */
    byte[] batch(String name, String topicId, long offset) throws IOException {
        Copy copy = new Copy(dir.resolve(name), false);
        return copy.topicId().equals(topicId) ? copy.batch(offset) : new byte[0];
    }

    /** See {@link Copy#extent}. */
    Proof.Extent extent(String name, String topicId, boolean leads) throws IOException {
        Copy copy = new Copy(dir.resolve(name), false);
        return copy.topicId().equals(topicId) ? copy.extent(leads) : Proof.Extent.NOTHING;
    }

    /** See {@link Copy#mark}. */
    Segment.Mark mark(String name, String topicId, long offset) throws IOException {
        Copy copy = new Copy(dir.resolve(name), false);
        return copy.topicId().equals(topicId) ? copy.mark(offset) : Segment.Mark.NONE;
    }

    /** The epoch that a copy's list gives for an offset, if the copy may have gaps. Otherwise it is -1. */
    int listedEpoch(String name, String topicId, long offset) throws IOException {
        Optional<Copy> copy = partition(name, topicId).filter(Copy::hasGaps);
        var listed = copy.isEmpty() ? null : Epochs.read(copy.get().folder(), true).byStart().floorEntry(offset);
        return listed == null ? -1 : listed.getValue();
    }

    /** A copy that was compacted under an older guard has only Kafka's note. */
    private Predicate<String> compacted() throws IOException {
        Map<String, Long> noted = offsets("cleaner-offset-checkpoint");
        return name -> noted.containsKey(name) || Compaction.isMarked(dir.resolve(name));
    }

    private Map<String, Long> offsets(String file) throws IOException {
        Map<String, Long> offsets = new HashMap<>();
        for (String[] row : Table.read(dir.resolve(file), OFFSET_ROW)) {
            offsets.put(row[0] + "-" + row[1], Long.parseLong(row[2]));
        }
        return offsets;
    }

    /** The files whose names match, in order. */
    static List<Path> list(Path folder, String pattern) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        var matches = Pattern.compile(pattern).asMatchPredicate();
        try (var files = Files.list(folder)) {
            return files.filter(file -> matches.test(file.getFileName().toString())).sorted().toList();
        }
    }

    /** After a crash the file is either as it was or whole. */
    static void replace(Path file, byte[] content) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".tmp");
        Files.write(draft, content, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        Files.move(draft, file, ATOMIC_MOVE);
        sync(file.getParent());
    }

    static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder)) {
            channel.force(true);
        }
    }
}
