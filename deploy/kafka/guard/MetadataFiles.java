package skewproof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks what a controller keeps beside the batches of its log, which {@link Copy} checks.
 *
 * <p>Kafka crashes at every start if a snapshot is damaged, or if the log begins after the latest one. It takes a
 * snapshot that is cut short between two batches for the whole, and so forgets topics. Such files are set aside. What is
 * left is an old or an empty disk, which {@link ControllerGate} knows how to handle.
 */
record MetadataFiles(Path folder) {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataFiles.class);
    private static final byte[] TOPIC_ID = "version: 0\ntopic_id: AAAAAAAAAAAAAAAAAAAAAQ".getBytes(ISO_8859_1);
    static final String SNAPSHOTS = "\\d{20}-\\d{10}\\.checkpoint";
    private static final String SEGMENTS = "\\d{20}\\.log";
    private static final String LOG_FILES = "\\d{20}\\.(log|index|timeindex|snapshot)|leader-epoch-checkpoint";
    // Where more fields of a record batch start: see Segment. In a control batch, the first record's key is its type.
    private static final int MAGIC = 16;
    private static final int CHECKSUM = 17;
    private static final int ATTRIBUTES = 21;
    private static final int CONTROL_TYPE = 66;
    private static final int IS_CONTROL = 0x20;
    private static final int SNAPSHOT_FOOTER = 4;

    /** Kafka must not have read the disk yet. */
    static void mend(Disk disk) throws IOException {
        new MetadataFiles(disk.dir().resolve(Disk.METADATA)).mend(disk.id());
    }

    private void mend(String diskId) throws IOException {
        Path topicId = folder.resolve("partition.metadata");
        if (Files.exists(topicId) && !Arrays.equals(Files.readAllBytes(topicId), TOPIC_ID)) {
            Disk.replace(topicId, TOPIC_ID);
        }
        for (Path snapshot : Disk.list(folder, SNAPSHOTS)) {
            if (!isWhole(ByteBuffer.wrap(Files.readAllBytes(snapshot)))) {
                setAside(List.of(snapshot), "a snapshot is damaged");
            }
        }
        List<Path> segments = Disk.list(folder, SEGMENTS);
        long logStart = segments.isEmpty() ? 0 : offsetOf(segments.get(0));
        if (logStart > setAsideStrangeSnapshots(diskId, logStart)) {
            setAside(Disk.list(folder, LOG_FILES), "no snapshot leads up to the log");
        }
    }

    /**
     * Kafka believes the latest snapshot. One that does not name this disk is another cluster's, or else from before a new
     * disk's broker registered. Of those, only the one that the leader sent is needed, and the log starts where it ends.
     *
     * @return the offset of the latest snapshot that is left
     */
    private long setAsideStrangeSnapshots(String diskId, long logStart) throws IOException {
        List<Path> snapshots = Disk.list(folder, SNAPSHOTS);
        for (int index = snapshots.size() - 1; index >= 0; index--) {
            Path latest = snapshots.get(index);
            if (offsetOf(latest) <= logStart || diskId.isEmpty() || names(latest, diskId)) {
                return offsetOf(latest);
            }
            setAside(List.of(latest), "a snapshot does not know this disk");
        }
        return 0;
    }

    /** Whether a controller's log or snapshots name the disk with this id, as its broker's registration does. */
    static boolean names(Disk disk, String diskId) throws IOException {
        for (Path file : Disk.list(disk.dir().resolve(Disk.METADATA), SNAPSHOTS + "|" + SEGMENTS)) {
            if (names(file, diskId)) {
                return true;
            }
        }
        return false;
    }

    private static boolean names(Path file, String diskId) throws IOException {
        return Files.readString(file, ISO_8859_1).contains(new String(Base64.getUrlDecoder().decode(diskId), ISO_8859_1));
    }

    /**
     * Sets the log aside if one of its segments was written by another cluster. An epoch has one leader, so a batch
     * cannot differ from one with the same epoch and offset that both other controllers hold.
     */
    static void compare(Disk disk, List<Integer> otherVoters, Peers peers) throws Hold, IOException {
        new MetadataFiles(disk.dir().resolve(Disk.METADATA)).compareSnapshot(disk.id(), otherVoters, peers);
        Copy copy = new Copy(disk.dir().resolve(Disk.METADATA), false);
        for (Segment segment : copy.segments()) {
            byte[] own = copy.batch(segment.base());
            List<byte[]> theirs = new ArrayList<>();
            for (int id : otherVoters) {
                theirs.addAll(peers.batches(List.of(id), otherVoters, copy, segment.base()));
            }
            boolean theyAgree = theirs.size() == 2 && Arrays.equals(theirs.get(0), theirs.get(1));
            if (theyAgree && own.length > 0 && epochOf(own) == epochOf(theirs.get(0)) && !Arrays.equals(own, theirs.get(0))) {
                new MetadataFiles(copy.folder()).setAside(Disk.list(copy.folder(), LOG_FILES), "the log is another cluster's");
                return;
            }
        }
    }

    /**
     * A snapshot that the leader sent to a new disk does not name that disk. But it names another controller's, unless those
     * have been replaced since, and then their successors were sent it in turn. Any other is set aside, with its log.
     */
    private void compareSnapshot(String diskId, List<Integer> otherVoters, Peers peers) throws Hold, IOException {
        List<Path> snapshots = Disk.list(folder, SNAPSHOTS);
        Path latest = snapshots.isEmpty() ? null : snapshots.get(snapshots.size() - 1);
        if (latest == null || offsetOf(latest) == 0 || diskId.isEmpty() || names(latest, diskId)) {
            return;
        }
        String own = digest(latest);
        Hold silence = null;
        for (int id : otherVoters) {
            try {
                String theirs = peers.diskId(id);
                if (theirs.isEmpty()
                        || names(latest, theirs)
                        || peers.snapshotDigest(id, latest.getFileName().toString()).orElse(own).equals(own)) {
                    return;
                }
            } catch (Hold hold) {
                silence = hold;
            }
        }
        if (silence != null) {
            throw silence;
        }
        setAside(List.of(latest), "a snapshot knows none of the controllers' disks");
        mend(diskId);
        compareSnapshot(diskId, otherVoters, peers);
    }

    /** Tells one snapshot's bytes from another's. It is "" if there is no such file. */
    static String digest(Path snapshot) throws IOException {
        try {
            return UUID.nameUUIDFromBytes(Files.readAllBytes(snapshot)).toString();
        } catch (NoSuchFileException absent) {
            return "";
        }
    }

    private static int epochOf(byte[] batch) {
        return ByteBuffer.wrap(batch).getInt(Segment.LEADER_EPOCH);
    }

    private static long offsetOf(Path file) {
        return Long.parseLong(file.getFileName().toString().substring(0, 20));
    }

    /** Whether the batches follow on from offset 0, each has its checksum, and the last is the footer. */
    private static boolean isWhole(ByteBuffer rest) {
        long offset = 0;
        boolean isFooter = false;
        while (rest.remaining() >= Segment.HEADER_BYTES) {
            long bytes = Segment.LEADER_EPOCH + (long) rest.getInt(Segment.LENGTH);
            if (bytes < Segment.HEADER_BYTES || bytes > rest.remaining() || rest.getLong(0) != offset) {
                return false;
            }
            CRC32C checksum = new CRC32C();
            checksum.update(rest.slice(ATTRIBUTES, (int) bytes - ATTRIBUTES));
            if (rest.get(MAGIC) != 2 || (int) checksum.getValue() != rest.getInt(CHECKSUM)) {
                return false;
            }
            isFooter = (rest.getShort(ATTRIBUTES) & IS_CONTROL) != 0 && rest.getInt(CONTROL_TYPE) == SNAPSHOT_FOOTER;
            offset += rest.getInt(Segment.LAST_OFFSET_DELTA) + 1;
            rest = rest.position((int) bytes).slice();
        }
        return isFooter && !rest.hasRemaining();
    }

    /** Goes from the oldest file on, so that what is left of a log is set aside too if this is interrupted. */
    private void setAside(List<Path> files, String reason) throws IOException {
        String name = Disk.METADATA + "-unusable-" + System.currentTimeMillis();
        Path aside = Files.createDirectories(folder.getParent().resolveSibling("set-aside").resolve(name));
        LOG.warn("Moving controller files to {}, because {}. Replace this node's disk", aside, reason);
        for (Path file : files) {
            Files.move(file, aside.resolve(file.getFileName()));
        }
        Disk.sync(aside);
        Disk.sync(folder);
    }
}
