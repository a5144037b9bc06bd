package skewproof;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * Puts another node's copy of a leaderless partition in the place of this node's, while neither broker can start.
 *
 * <p>Only the batches, any mark of {@link Compaction}, the epochs and the topic's id are sent. Kafka makes the other files again.
 */
record Handover(Disk disk, Peers peers) {
    private static final Pattern SENT = Pattern.compile("\\d{20}\\.log|" + Compaction.MARK + "|" + Epochs.FILE + "|partition\\.metadata");

    /** The topic's id comes last, so a copy that has it is complete. */
    static void send(Path folder, OutputStream out) throws IOException {
        var zip = new ZipOutputStream(out);
        zip.setLevel(Deflater.NO_COMPRESSION);
        for (Path file : Disk.list(folder, SENT.pattern())) {
            zip.putNextEntry(new ZipEntry(file.getFileName().toString()));
            Files.copy(file, zip);
        }
        zip.close();
    }

    /** Takes node {@code id}'s copy, whose batches go as far as {@code end}. This node's own is set aside, not deleted. */
    void take(int id, Report.Leaderless partition, Position end) throws Hold, IOException {
        discardDraft();
        Files.createDirectory(draft());
        Hold unfinished = new Hold("node " + id + " to hand over its copy of " + partition.name());
        try (var zip = new ZipInputStream(peers.wholeCopy(id, partition))) {
            for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
                if (!SENT.matcher(entry.getName()).matches()) {
                    throw unfinished;
                }
                Files.copy(zip, draft().resolve(entry.getName()));
                Disk.sync(draft().resolve(entry.getName()));
            }
        } catch (IOException failure) {
            throw new Hold(unfinished.getMessage() + ": " + failure);
        }
        Copy taken = new Copy(draft(), true);
        if (!taken.topicId().equals(partition.topicId()) || !taken.batchesEnd().equals(end)) {
            throw unfinished;
        }
        Disk.sync(draft());
        Path folder = disk.dir().resolve(partition.name());
        if (Files.exists(folder)) {
            new Copy(folder, false).setAsideWhole("node " + id + "'s goes further, and each broker was waiting for the other");
        }
        Files.move(draft(), folder, StandardCopyOption.ATOMIC_MOVE);
        Disk.sync(disk.dir());
    }

    /** Kafka does not start beside a folder that is no partition's. */
    void discardDraft() throws IOException {
        for (Path file : Disk.list(draft(), ".*")) {
            Files.delete(file);
        }
        Files.deleteIfExists(draft());
    }

    private Path draft() {
        return disk.dir().resolve("skewproof-handover");
    }
}
