package skewproof;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/** Reads from Kafka's files how far each log will go once Kafka has recovered it. */
record Disk(Path dir) {
    // Where the fields of a record batch start. The checksum covers everything from the attributes on.
    private static final int LENGTH = 8;
    private static final int LEADER_EPOCH = 12;
    private static final int CHECKSUM = 17;
    private static final int ATTRIBUTES = 21;
    private static final int LAST_OFFSET_DELTA = 23;
    private static final int HEADER_BYTES = 61;
    private static final String METADATA = "__cluster_metadata-0";

    /**
     * Moves a stopped controller past an epoch that it led. Kafka crashes if it is told that it leads an epoch
     * that its disk does not remember. Entering a later epoch with no vote cast is always safe.
     */
    void abdicate(int epoch) throws IOException {
        Path file = Files.createDirectories(dir.resolve(METADATA)).resolve("quorum-state");
        if (Files.exists(file) && Peers.JSON.readTree(file.toFile()).path("leaderEpoch").asInt() > epoch) {
            return;
        }
        var state = Map.of(
                "data_version", 0,
                "clusterId", "",
                "leaderEpoch", epoch + 1,
                "leaderId", -1,
                "votedId", -1,
                "appliedOffset", 0,
                "currentVoters", List.of());
        Path draft = file.resolveSibling("quorum-state.tmp");
        Files.write(draft, Peers.JSON.writeValueAsBytes(state), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        Files.move(draft, file, ATOMIC_MOVE);
    }

    /** The controller's log, or its latest snapshot. */
    Position metadata() throws IOException {
        Path folder = dir.resolve(METADATA);
        Position position = lastBatch(folder);
        for (Path snapshot : newestFirst(folder, "\\d+-\\d+\\.checkpoint")) {
            String[] name = snapshot.getFileName().toString().split("[-.]");
            long offset = Long.parseLong(name[0]);
            if (offset > 0) {
                position = position.furthest(new Position(Integer.parseInt(name[1]), offset));
            }
        }
        return position;
    }

    /** A partition's log. A folder left from an earlier topic of the same name counts as empty. */
    Position partition(String name, String topicId) throws IOException {
        Path folder = dir.resolve(name);
        List<Path> segments = newestFirst(folder, "\\d+\\.log");
        Path label = folder.resolve("partition.metadata");
        if (segments.isEmpty() || (Files.exists(label) && !Files.readString(label).contains(topicId))) {
            return Position.EMPTY;
        }
        Position last = lastBatch(folder);
        if (last.equals(Position.EMPTY)) { // Everything may have been trimmed.
            last = new Position(-1, Long.parseLong(segments.get(0).getFileName().toString().replace(".log", "")));
        }
        // An epoch counts from when it began here, even with no entry yet: its leader had all that was
        // acknowledged before. So a deposed leader's unacknowledged tail does not put it ahead.
        Path epochs = folder.resolve("leader-epoch-checkpoint");
        for (String line : Files.exists(epochs) ? Files.readAllLines(epochs) : List.<String>of()) {
            String[] epochAndStart = line.split(" ");
            if (epochAndStart.length == 2 && Long.parseLong(epochAndStart[1]) == last.offset()) {
                last = last.furthest(new Position(Integer.parseInt(epochAndStart[0]), last.offset()));
            }
        }
        return last;
    }

    private static Position lastBatch(Path folder) throws IOException {
        for (Path segment : newestFirst(folder, "\\d+\\.log")) {
            Position position = lastIntactBatch(segment);
            if (!position.equals(Position.EMPTY)) {
                return position;
            }
        }
        return Position.EMPTY;
    }

    /** Stops at the first bad checksum, as Kafka's recovery will. */
    private static Position lastIntactBatch(Path segment) throws IOException {
        Position position = Position.EMPTY;
        try (FileChannel file = FileChannel.open(segment)) {
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
            ByteBuffer chunk = ByteBuffer.allocate(1 << 16);
            for (long start = 0; file.read(header.clear(), start) == HEADER_BYTES; ) {
                long end = start + LEADER_EPOCH + header.getInt(LENGTH);
                CRC32C checksum = new CRC32C();
                long at = start + ATTRIBUTES;
                while (at < end && file.read(chunk.clear().limit((int) Math.min(chunk.capacity(), end - at)), at) > 0) {
                    at += chunk.position();
                    checksum.update(chunk.flip());
                }
                if (at != end || end < start + HEADER_BYTES || (int) checksum.getValue() != header.getInt(CHECKSUM)) {
                    break;
                }
                long lastOffset = header.getLong(0) + header.getInt(LAST_OFFSET_DELTA);
                position = new Position(header.getInt(LEADER_EPOCH), lastOffset + 1);
                start = end;
            }
        }
        return position;
    }

    private static List<Path> newestFirst(Path folder, String pattern) throws IOException {
        if (!Files.isDirectory(folder)) {
            return List.of();
        }
        try (var files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().matches(pattern))
                    .sorted(Comparator.reverseOrder())
                    .toList();
        }
    }
}
