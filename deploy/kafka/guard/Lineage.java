package skewproof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Keeps out a disk that belongs to another cluster.
 *
 * <p>Kafka's cluster id cannot: each machine works it out from the addresses, so a cluster that is made anew there has
 * the same one. Instead the first controller draws a random mark when all three first meet, and every disk without a
 * mark takes it. A disk with another mark is held, unchanged, and tells nobody how far its logs go. So is one
 * without a mark whose metadata knows neither of the two marked disks.
 */
record Lineage(int self, List<Integer> voters, Peers peers, Disk disk) {
    static final String NONE = "";

    void check() throws Hold, IOException {
        String own = mark(disk);
        String clusters = clustersMark();
        if (own.equals(NONE) && !isStranger()) {
            Files.createDirectories(file(disk).getParent());
            Disk.replace(file(disk), (clusters + "\n").repeat(2).getBytes(ISO_8859_1));
        } else if (!own.equals(clusters)) {
            throw new Hold("another disk, because this one belongs to another cluster. Empty it, and run format");
        }
    }

    /** The mark is written twice, so that a damaged one counts as none, and not as another cluster's. */
    static String mark(Disk disk) throws IOException {
        List<String> lines = Files.exists(file(disk)) ? Files.readAllLines(file(disk), ISO_8859_1) : List.of();
        return lines.size() == 2 && lines.get(0).equals(lines.get(1)) ? lines.get(0) : NONE;
    }

    /** Whether this disk has served in a cluster that had neither of the other controllers' disks, which are marked. */
    private boolean isStranger() throws Hold, IOException {
        if (disk.id().isEmpty() || !MetadataFiles.names(disk, disk.id())) {
            return false;
        }
        List<Integer> others = voters.stream().filter(id -> id != self).toList();
        if (!hasMajority(peers.marks(others, Lineage::hasMajority))) {
            return false;
        }
        for (int id : others) {
            String theirs = peers.diskId(id);
            if (theirs.isEmpty() || MetadataFiles.names(disk, theirs)) {
                return false;
            }
        }
        return true;
    }

    private String clustersMark() throws Hold {
        Map<Integer, String> marks = peers.marks(voters, Lineage::hasMajority);
        Set<String> found = new HashSet<>(marks.values());
        found.remove(NONE);
        for (String mark : found) {
            if (found.size() == 1 || Collections.frequency(marks.values(), mark) >= 2) {
                return mark;
            }
        }
        if (!found.isEmpty()) {
            throw new Hold("two controllers whose disks belong to the same cluster");
        }
        if (marks.isEmpty() || Collections.min(marks.keySet()) != self) {
            throw new Hold("the first controller to mark the new cluster");
        }
        return UUID.randomUUID().toString();
    }

    private static boolean hasMajority(Map<Integer, String> marks) {
        return marks.values().stream().anyMatch(mark -> !mark.equals(NONE) && Collections.frequency(marks.values(), mark) >= 2);
    }

    /** It lies beside the controller's log, and so goes wherever that is copied. */
    private static Path file(Disk disk) {
        return disk.dir().resolve(Disk.METADATA).resolve("skewproof-lineage");
    }
}
