package skewproof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * This disk's notes of the logs with which leaders began their epochs.
 *
 * <p>A leader begins with all that was committed before. So any copy that holds that same log is as good as one with a
 * batch of the leader's epoch, and {@link BrokerGate} ranks it so. {@link Commits} makes the notes.
 *
 * <p>A note is about the partition and not about one copy, so it is true on any disk and at any later time. An old or
 * damaged file only has fewer notes, and the guards keep giving each other those that they lack.
 */
final class EpochStarts {
    private static final Pattern LINE = Pattern.compile("[\\w-]{22}( \\d{1,9}){3}( \\d{1,18}){3}");

    /**
     * @param end where the leader's log ended as the epoch began
     * @param committed how much of it the leader knew to be committed
     */
    record Note(String topicId, int index, int epoch, Position end, long committed) {
        boolean isAbout(String otherTopicId, int otherIndex) {
            return topicId.equals(otherTopicId) && index == otherIndex;
        }

        /** What a copy that holds all of that log counts as. */
        Position rank() {
            return new Position(epoch, end.offset());
        }

        /** Whether this ranks the same copies higher, or shows that more has been committed since. */
        private boolean replaces(Note other) {
            return other.isAbout(topicId, index)
                    && epoch > other.epoch
                    && (end.equals(other.end) || committed > other.end.offset());
        }

        private String line() {
            String text = topicId + " " + index + " " + epoch + " " + end.epoch() + " " + end.offset() + " " + committed;
            CRC32 checksum = new CRC32();
            checksum.update(text.getBytes(ISO_8859_1));
            return text + " " + checksum.getValue();
        }

        private static Optional<Note> parse(String line) {
            if (!LINE.matcher(line).matches()) {
                return Optional.empty();
            }
            String[] field = line.split(" ");
            Position end = new Position(Integer.parseInt(field[3]), Long.parseLong(field[4]));
            Note note = new Note(field[0], Integer.parseInt(field[1]), Integer.parseInt(field[2]), end, Long.parseLong(field[5]));
            return Optional.of(note).filter(it -> it.line().equals(line));
        }
    }

    /**
     * The notes at one moment.
     *
     * @param edition drawn afresh at each change, so that another guard need not fetch the same notes twice
     */
    private record Saved(Map<String, Set<Note>> byPartition, String edition) {
        Saved(Map<String, Set<Note>> byPartition) {
            this(byPartition, UUID.randomUUID().toString());
        }

        List<Note> all() {
            return byPartition.values().stream().flatMap(Set::stream).toList();
        }
    }

    private final Path file;
    private volatile Saved saved;

    EpochStarts(Disk disk) throws IOException {
        file = disk.dir().resolve("skewproof-epoch-starts");
        List<String> lines = Files.exists(file) ? Files.readAllLines(file, ISO_8859_1) : List.of();
        saved = new Saved(byPartition(lines.stream().flatMap(line -> Note.parse(line).stream())));
    }

    List<Note> all() {
        return saved.all();
    }

    Set<Note> about(String topicId, int index) {
        return saved.byPartition().getOrDefault(key(topicId, index), Set.of());
    }

    String edition() {
        return saved.edition();
    }

    /** Returns once each is on the disk, or one that replaces it is. */
    synchronized void add(Collection<Note> notes) throws IOException {
        if (notes.stream().allMatch(note -> about(note.topicId(), note.index()).contains(note))) {
            return;
        }
        Map<String, Set<Note>> known = byPartition(Stream.concat(all().stream(), notes.stream()));
        known.replaceAll((partition, its) -> its.stream()
                .filter(note -> its.stream().noneMatch(other -> other.replaces(note)))
                .collect(Collectors.toUnmodifiableSet()));
        if (!known.equals(saved.byPartition())) {
            Saved kept = new Saved(known);
            String text = kept.all().stream().map(note -> note.line() + "\n").sorted().collect(Collectors.joining());
            Disk.replace(file, text.getBytes(ISO_8859_1));
            saved = kept;
        }
    }

    private static Map<String, Set<Note>> byPartition(Stream<Note> notes) {
        return notes.collect(Collectors.groupingBy(note -> key(note.topicId(), note.index()), HashMap::new, Collectors.toSet()));
    }

    private static String key(String topicId, int index) {
        return topicId + " " + index;
    }
}
