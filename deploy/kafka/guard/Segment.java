package skewproof;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * One file of a Kafka log, and the check of every byte in it that matters.
 *
 * <p>A batch's checksum leaves out its first offset, length, leader epoch and format. Kafka trusts those, so they
 * are checked here by other means: offsets must follow on, a wrong length fails the checksum, and the epoch must
 * agree with the log's own list of {@link Epochs}.
 */
record Segment(Path file, long base) {
    // Where the fields of a record batch start. The checksum covers everything from the attributes on.
    static final int LENGTH = 8;
    static final int LEADER_EPOCH = 12;
    private static final int MAGIC = 16;
    private static final int CHECKSUM = 17;
    private static final int ATTRIBUTES = 21;
    static final int LAST_OFFSET_DELTA = 23;
    private static final int LATEST_TIME = 35;
    static final int HEADER_BYTES = 61;
    private static final int MOST_VOID_ENTRIES = 1024;

    /**
     * Where a scan stopped.
     *
     * @param bytes how much of the file is good
     * @param end the epoch and the end of the last good batch
     * @param flaw what is wrong with the next batch, or null
     * @param badIndexEntry the number of the first index entry that is wrong about the good part, or -1
     */
    record Scan(long bytes, Position end, String flaw, int badIndexEntry) {
        String describe() {
            String otherwise = badIndexEntry < 0 ? "entries are missing" : "the index is wrong";
            return "at offset " + end.offset() + ": " + (flaw == null ? otherwise : flaw);
        }
    }

    /** Tells one batch from another. */
    record Mark(long offset, int epoch, int checksum) {
        static final Mark NONE = new Mark(-1, -1, 0);

        /** Kafka has one leader in each epoch, so two copies of one log never differ in this way at an offset. */
        boolean contradicts(Mark other) {
            return epoch == other.epoch && !equals(other);
        }
    }

    private record Found(long bytes, long offset, ByteBuffer header) {}

    /** Kafka starts at {@code bytes} to look for {@code offset} or any later one. */
    private record IndexEntry(long offset, long bytes) {
        boolean isFor(long batchBytes, long batchOffset) {
            return bytes == batchBytes && offset >= batchOffset;
        }
    }

    static Segment of(Path file) {
        return new Segment(file, Long.parseLong(file.getFileName().toString().replace(".log", "")));
    }

    Path sibling(String suffix) {
        return file.resolveSibling(file.getFileName().toString().replace(".log", suffix));
    }

    /** Reads from the start to the offset {@code until}, or to the end of the file. */
    Scan scan(Epochs epochs, long until) throws IOException {
        return scan(epochs, 0, base, until, index());
    }

    /** Whether the last few index entries and batches before the offset {@code end} are sound. It reads little. */
    boolean leadsTo(Epochs epochs, long end) throws IOException {
        List<IndexEntry> index = index();
        // The first batch's offset is taken on trust, so start with the entry before the one that Kafka would use.
        int first = (int) index.stream().takeWhile(entry -> entry.offset() < end).count() - 2;
        IndexEntry from = first < 0 ? new IndexEntry(base, 0) : index.get(first);
        long offset = first < 0 ? base : ByteBuffer.wrap(read(Math.max(from.bytes(), 0), Long.BYTES)).getLong();
        if (from.bytes() < 0 || offset > from.offset()) {
            return false;
        }
        Scan scan = scan(epochs, from.bytes(), offset, end, index.subList(Math.max(first, 0), index.size()));
        return scan.end().offset() >= end && scan.badIndexEntry() < 0;
    }

    /** The bytes of the batch that starts at this offset. There are none unless it is intact. */
    byte[] batch(Epochs epochs, long offset) throws IOException {
        Scan before = scan(epochs, 0, base, offset, List.of());
        Scan after = scan(epochs, before.bytes(), offset, offset + 1, List.of());
        return read(before.bytes(), before.end().offset() == offset ? (int) (after.bytes() - before.bytes()) : 0);
    }

    /** The mark of the batch that holds this offset, if it is intact. */
    Mark mark(Epochs epochs, long offset) throws IOException {
        Optional<Found> found = find(offset);
        if (found.isEmpty()) {
            return Mark.NONE;
        }
        Found batch = found.get();
        boolean isIntact = scan(epochs, batch.bytes(), batch.offset(), offset + 1, List.of()).bytes() > batch.bytes();
        return isIntact ? new Mark(batch.offset(), batch.header().getInt(LEADER_EPOCH), batch.header().getInt(CHECKSUM)) : Mark.NONE;
    }

    /** Whether the time index was made for other batches than these, going by its first entry. */
    boolean beliesItsTimeIndex() throws IOException {
        Path path = sibling(".timeindex");
        ByteBuffer entry = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
        if (Files.exists(path)) {
            try (FileChannel channel = FileChannel.open(path)) {
                channel.read(entry);
            }
        }
        long time = entry.getLong(0);
        return time > 0 && find(base + entry.getInt(Long.BYTES)).filter(it -> it.header().getLong(LATEST_TIME) != time).isPresent();
    }

    /** Goes from header to header, and checks nothing. */
    private Optional<Found> find(long offset) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
            for (long bytes = 0, first = base; readHeader(channel, header, bytes); ) {
                long end = first + header.getInt(LAST_OFFSET_DELTA) + 1;
                if (end > offset) {
                    return Optional.of(new Found(bytes, first, header));
                }
                bytes += LEADER_EPOCH + (long) header.getInt(LENGTH);
                first = end;
            }
        }
        return Optional.empty();
    }

    /** Whether the file ends with a batch that ends at this offset. It reads only headers, from the last index entry on. */
    boolean endsAt(long offset) throws IOException {
        ByteBuffer entry = ByteBuffer.allocate(Long.BYTES);
        if (Files.exists(sibling(".index"))) {
            try (FileChannel index = FileChannel.open(sibling(".index"))) {
                index.read(entry, Math.max(index.size() - Long.BYTES, 0));
            }
        }
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
            long bytes = Math.max(entry.getInt(Integer.BYTES), 0);
            long end = base;
            for (; readHeader(channel, header, bytes); bytes += LEADER_EPOCH + (long) header.getInt(LENGTH)) {
                end = header.getLong(0) + header.getInt(LAST_OFFSET_DELTA) + 1;
            }
            return bytes == channel.size() && end == offset;
        }
    }

    /** Adds the offset at which each new epoch begins. The segment must have been checked. */
    void listEpochs(NavigableMap<Long, Integer> byStart) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
            for (long bytes = 0; readHeader(channel, header, bytes); bytes += LEADER_EPOCH + header.getInt(LENGTH)) {
                if (byStart.isEmpty() || header.getInt(LEADER_EPOCH) > byStart.lastEntry().getValue()) {
                    byStart.put(header.getLong(0), header.getInt(LEADER_EPOCH));
                }
            }
        }
    }

    private static boolean readHeader(FileChannel channel, ByteBuffer header, long bytes) throws IOException {
        return channel.read(header.clear(), bytes) == HEADER_BYTES && header.getInt(LENGTH) >= HEADER_BYTES - LEADER_EPOCH;
    }

    /**
     * Whether another node's batch is the one that belongs where a scan has stopped. Kafka has one leader in each
     * epoch, so two batches with the same epoch and offset are the same batch.
     */
    boolean belongs(byte[] batch, Scan at, Epochs epochs) throws IOException {
        if (batch.length < HEADER_BYTES || at.bytes() + batch.length > Files.size(file)) {
            return false;
        }
        ByteBuffer header = ByteBuffer.wrap(batch);
        CRC32C checksum = new CRC32C();
        checksum.update(batch, ATTRIBUTES, batch.length - ATTRIBUTES);
        return (int) checksum.getValue() == header.getInt(CHECKSUM)
                && header.get(MAGIC) == 2
                && LEADER_EPOCH + header.getInt(LENGTH) == batch.length
                && epochs.allow(at.end(), header.getLong(0), header.getInt(LEADER_EPOCH));
    }

    /** What lies beyond the end of the file reads as zeros. */
    byte[] read(long bytes, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        try (FileChannel channel = FileChannel.open(file)) {
            while (buffer.hasRemaining() && channel.read(buffer, bytes + buffer.position()) > 0) {}
        }
        return buffer.array();
    }

    void write(long bytes, byte[] batch) throws IOException {
        overwrite(file, bytes, ByteBuffer.wrap(batch));
    }

    /** Makes an index entry the same as the one before it, which costs Kafka only a slightly longer search. */
    void voidIndexEntry(int number) throws IOException {
        IndexEntry before = number == 0 ? new IndexEntry(base, 0) : index().get(number - 1);
        ByteBuffer entry = ByteBuffer.allocate(Long.BYTES).putInt((int) (before.offset() - base)).putInt((int) before.bytes());
        overwrite(sibling(".index"), (long) number * Long.BYTES, entry.flip());
    }

    private static void overwrite(Path path, long bytes, ByteBuffer content) throws IOException {
        try (FileChannel channel = FileChannel.open(path, WRITE)) {
            while (content.hasRemaining()) {
                channel.write(content, bytes + content.position());
            }
            channel.force(false);
        }
    }

    private Scan scan(Epochs epochs, long bytes, long offset, long until, List<IndexEntry> index) throws IOException {
        Position end = new Position(-1, offset);
        String flaw = null;
        int indexed = 0;
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
            ByteBuffer chunk = ByteBuffer.allocate(1 << 16);
            while (end.offset() < until && channel.read(header.clear(), bytes) > 0) {
                long next = bytes + LEADER_EPOCH + header.getInt(LENGTH);
                boolean isWhole = !header.hasRemaining() && header.get(MAGIC) == 2 && next >= bytes + HEADER_BYTES;
                if (!isWhole || !hasChecksum(channel, chunk, bytes + ATTRIBUTES, next, header.getInt(CHECKSUM))) {
                    flaw = "a batch fails its checksum";
                } else if (!epochs.allow(end, header.getLong(0), header.getInt(LEADER_EPOCH))) {
                    flaw = "a batch has the wrong offset or leader epoch";
                }
                if (flaw != null) {
                    break;
                }
                while (indexed < index.size() && index.get(indexed).isFor(bytes, end.offset())) {
                    indexed++;
                }
                end = new Position(header.getInt(LEADER_EPOCH), header.getLong(0) + header.getInt(LAST_OFFSET_DELTA) + 1);
                bytes = next;
            }
        }
        long reached = end.offset();
        boolean isIndexed = index.subList(indexed, index.size()).stream().allMatch(rest -> rest.offset() >= reached);
        return new Scan(bytes, end, flaw, isIndexed ? -1 : indexed);
    }

    private static boolean hasChecksum(FileChannel channel, ByteBuffer chunk, long at, long end, int expected)
            throws IOException {
        CRC32C checksum = new CRC32C();
        while (at < end && channel.read(chunk.clear().limit((int) Math.min(chunk.capacity(), end - at)), at) > 0) {
            at += chunk.position();
            checksum.update(chunk.flip());
        }
        return at == end && (int) checksum.getValue() == expected;
    }

    /** The newest segment's index is padded with zeros. Kafka makes a missing index again. */
    private List<IndexEntry> index() throws IOException {
        List<IndexEntry> entries = new ArrayList<>();
        Path path = sibling(".index");
        if (Files.exists(path)) {
            try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
                for (byte[] bytes; (bytes = in.readNBytes(Long.BYTES)).length == Long.BYTES; ) {
                    ByteBuffer entry = ByteBuffer.wrap(bytes);
                    // A few zero entries at the start may be ones that have been voided.
                    if (entry.getLong(0) == 0 && entries.size() >= MOST_VOID_ENTRIES) {
                        break;
                    }
                    entries.add(new IndexEntry(base + entry.getInt(), entry.getInt()));
                }
            }
        }
        while (!entries.isEmpty() && entries.get(entries.size() - 1).equals(new IndexEntry(base, 0))) {
            entries.remove(entries.size() - 1);
        }
        return entries;
    }
}
