package skewproof;

import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The offset at which each leader epoch of a log began. Kafka saves an epoch here before any batch that has it, so
 * this is a second record of every batch's epoch. If the two disagree, neither is believed.
 *
 * @param byStart empty if the file is damaged, or if every batch has been trimmed
 * @param hasGaps whether offsets may be skipped, as in a compacted topic
 * @param isLost whether the file is damaged or absent
 */
record Epochs(NavigableMap<Long, Integer> byStart, boolean hasGaps, boolean isLost) {
    static final String FILE = "leader-epoch-checkpoint";

    static Epochs read(Path folder, boolean hasGaps) throws IOException {
        NavigableMap<Long, Integer> byStart = new TreeMap<>();
        for (String[] row : Table.read(folder.resolve(FILE), "\\d{1,9} \\d{1,18}")) {
            int epoch = Integer.parseInt(row[0]);
            long start = Long.parseLong(row[1]);
            if (!byStart.isEmpty() && (start < byStart.lastKey() || epoch <= byStart.lastEntry().getValue())) {
                byStart.clear();
                break;
            }
            byStart.put(start, epoch);
        }
        // The controllers' log is never trimmed to its end.
        boolean isBlank = !folder.endsWith(Disk.METADATA) && Table.isBlank(folder.resolve(FILE));
        return new Epochs(byStart, hasGaps, byStart.isEmpty() && !isBlank);
    }

    /** Whether a batch with this first offset and epoch can follow {@code before}. */
    boolean allow(Position before, long offset, int epoch) {
        if (isLost || epoch < before.epoch() || offset < before.offset()) {
            return false;
        }
        var listed = byStart.floorEntry(offset);
        // Trimming drops epochs from the list while their batches are still in the first segment.
        boolean agrees = listed == null
                ? byStart.isEmpty() || epoch <= byStart.firstEntry().getValue()
                : epoch == listed.getValue();
        return agrees && (hasGaps || offset == before.offset());
    }

    /** Saves the epochs that began before this offset. */
    void saveBefore(Path folder, long offset) throws IOException {
        var kept = byStart.headMap(offset).entrySet().stream();
        Table.write(folder.resolve(FILE), kept.map(entry -> entry.getValue() + " " + entry.getKey()).toList());
    }
}
