package skewproof;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The file in which a controller remembers its epoch, its vote and its leader.
 *
 * <p>Nothing checks it, and it may be old. Kafka crashes if it is told that it leads an epoch which the file does not
 * remember, or that an epoch has another leader than the file says. A forgotten vote lets an epoch have two leaders.
 * So the file is written afresh before every start, from what the other controllers know.
 */
record QuorumState(Path file) {
    private static final int NOBODY = -1;

    static QuorumState of(Disk disk) {
        return new QuorumState(disk.dir().resolve(Disk.METADATA).resolve("quorum-state"));
    }

    /** The latest epoch that the controller has entered, running or not. It is 0 if the file is absent or unreadable. */
    int epoch() throws IOException {
        String text = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "{}";
        try {
            return Peers.JSON.readTree(text).path("leaderEpoch").asInt();
        } catch (JsonProcessingException damaged) {
            return 0;
        }
    }

    /** Joins the epoch that both other controllers are in. With its leader known, no vote is cast in it. */
    void follow(int leader, int epoch) throws IOException {
        write(leader, epoch);
    }

    /** Enters an epoch after the latest of any other controller. This one has neither led it nor voted for them in it. */
    void moveBeyond(int othersEpoch) throws IOException {
        write(NOBODY, Math.max(epoch(), othersEpoch) + 1);
    }

    private void write(int leader, int epoch) throws IOException {
        var state = Map.of(
                "data_version", 0,
                "clusterId", "",
                "leaderEpoch", epoch,
                "leaderId", leader,
                "votedId", NOBODY,
                "appliedOffset", 0,
                "currentVoters", List.of());
        Files.createDirectories(file.getParent());
        Disk.replace(file, Peers.JSON.writeValueAsBytes(state));
    }
}
