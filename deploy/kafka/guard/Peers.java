package skewproof;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Asks the cluster's guards, this node's among them. */
final class Peers {
    private static final int REPORT_TIMEOUT_MS = 500;
    private static final int DISK_TIMEOUT_MS = 10_000;
    static final ObjectMapper JSON = new ObjectMapper();

    private final Map<Integer, String> addresses;
    private final Tls tls;
    /** Nodes that an operator has given up on, vouching that the others' disks are intact. */
    private final Set<Integer> gone = ConcurrentHashMap.newKeySet();

    Peers(Map<Integer, String> addresses, Tls tls) {
        this.tls = tls;
        this.addresses = addresses;
    }

    void giveUpOn(int id) {
        gone.clear();
        gone.add(id);
    }

    boolean isVouchedFor() {
        return !gone.isEmpty();
    }

    Optional<Report> report(int id) {
        return get(id, "/report", Report.class, REPORT_TIMEOUT_MS);
    }

    /** The reports of those that answer. */
    Map<Integer, Report> reports(List<Integer> ids) {
        Map<Integer, Report> reports = new ConcurrentHashMap<>();
        ids.parallelStream().forEach(id -> report(id).ifPresent(report -> reports.put(id, report)));
        return reports;
    }

    /** Whether node {@code id} gets an answer from {@code broker}, if it says. */
    Optional<Boolean> reaches(int id, int broker, int timeoutMs) {
        return get(id, "/reaches/" + broker, Boolean.class, timeoutMs);
    }

    /** What node {@code id} has heard against {@code broker}, if it says. One whose broker is not in service does not. */
    Optional<Long> sinceComplaintMs(int id, int broker) {
        return get(id, "/complaint/" + broker, Long.class, REPORT_TIMEOUT_MS);
    }

    /** How long a node's fsyncs take, if it says. One whose broker is not in service does not. */
    Optional<SlowDisk.Times> diskTimes(int id) {
        return get(id, "/fsyncs", SlowDisk.Times.class, REPORT_TIMEOUT_MS);
    }

    /** A number that tells a node's process from its earlier ones, if its broker has started. */
    Optional<Long> process(int id) {
        return get(id, "/process", Long.class, REPORT_TIMEOUT_MS);
    }

    /** How node {@code id} finds node {@code other}, if it says. One whose broker is not in service does not. */
    Optional<RoundTrips.Summary> roundTrips(int id, int other) {
        return get(id, "/round-trips/" + other, RoundTrips.Summary.class, REPORT_TIMEOUT_MS);
    }

    /** The offset at which each of a serving node's copies ends. There are none if it does not say. */
    Map<String, Long> ends(int id) {
        try {
            return JSON.readValue(fetch(id, "/ends", REPORT_TIMEOUT_MS), new TypeReference<Map<String, Long>>() {});
        } catch (IOException silent) {
            return Map.of();
        }
    }

    /** See {@link Copy#batch}. */
    Optional<byte[]> batch(int id, Copy copy, long offset) {
        try {
            return Optional.of(fetch(id, "/batch/" + copy.name() + "/" + copy.topicId() + "/" + offset, DISK_TIMEOUT_MS));
        } catch (IOException silent) {
            return Optional.empty();
        }
    }

    /** See {@link Copy#extent}. A guard that is too old to be asked is no witness, or an upgrade would never end. */
    Optional<Proof.Extent> extent(int id, Copy copy) {
        try {
            byte[] answer = fetch(id, "/extent/" + copy.name() + "/" + copy.topicId(), DISK_TIMEOUT_MS);
            return Optional.of(JSON.readValue(answer, Proof.Extent.class));
        } catch (FileNotFoundException tooOld) {
            return Optional.of(Proof.Extent.NOTHING);
        } catch (IOException silent) {
            return Optional.empty();
        }
    }

    /** See {@link Copy#mark}. */
    Segment.Mark mark(int id, Copy copy, long offset) throws Hold {
        String path = "/mark/" + copy.name() + "/" + copy.topicId() + "/" + offset;
        return get(id, path, Segment.Mark.class, DISK_TIMEOUT_MS).orElseThrow(() -> silence(id));
    }

    /** See {@link Copy#mark}. A guard that is too old to be asked has none. */
    Segment.Mark mark(int id, Report.Leaderless partition, long offset) throws Hold {
        return getUnlessTooOld(id, "/mark/" + partition.name() + "/" + partition.topicId() + "/" + offset, Segment.Mark.class)
                .orElse(Segment.Mark.NONE);
    }

    /** See {@link Disk#holdsUnbroken}. */
    boolean holdsUnbroken(int id, Copy copy, long offset) throws Hold {
        return getUnlessTooOld(id, "/unbroken/" + copy.name() + "/" + copy.topicId() + "/" + offset, Boolean.class).orElse(false);
    }

    /** See {@link InSync#last}. Only the active controller says. */
    List<Integer> lastInSync(int controller, Report.Leaderless partition) throws Hold {
        return getUnlessTooOld(controller, "/in-sync/" + partition.topicId() + "/" + partition.index(), Integer[].class)
                .map(List::of)
                .orElse(List.of());
    }

    /** A node's {@link EpochStarts}. A guard that is too old to be asked has none. */
    List<EpochStarts.Note> epochStarts(int id) throws Hold {
        return getUnlessTooOld(id, "/epoch-starts", EpochStarts.Note[].class).map(List::of).orElse(List.of());
    }

    /** Those about one partition. An older guard only gives them all. */
    List<EpochStarts.Note> epochStarts(int id, Report.Leaderless partition) throws Hold {
        var its = getUnlessTooOld(id, "/epoch-starts/" + partition.topicId() + "/" + partition.index(), EpochStarts.Note[].class);
        List<EpochStarts.Note> notes = its.isPresent() ? List.of(its.get()) : epochStarts(id);
        return notes.stream().filter(note -> note.isAbout(partition.topicId(), partition.index())).toList();
    }

    /** See {@link EpochStarts#edition}. A guard that is too old to be asked does not say. */
    Optional<String> epochStartsEdition(int id) throws Hold {
        return getUnlessTooOld(id, "/epoch-starts/edition", String.class);
    }

    /** See {@link Disk#listedEpoch}. */
    int listedEpoch(int id, Report.Leaderless partition, long offset) throws Hold {
        String path = "/listed-epoch/" + partition.name() + "/" + partition.topicId() + "/" + offset;
        return getUnlessTooOld(id, path, Integer.class).orElse(-1);
    }

    /** Whether node {@code id} has fetched and saved those of node {@code from}, or is too old ever to do so. */
    boolean takesEpochStarts(int id, int from) {
        try (var body = open("POST", id, "/epoch-starts/" + from, DISK_TIMEOUT_MS)) {
            return JSON.readValue(body.readAllBytes(), Boolean.class);
        } catch (FileNotFoundException tooOld) {
            return true;
        } catch (IOException silent) {
            return false;
        }
    }

    /** Whether nothing listens on the port of a node's guard. */
    boolean refusesConnections(int id) {
        try {
            fetch(id, "/report", REPORT_TIMEOUT_MS);
            return false;
        } catch (IOException failure) {
            return failure instanceof ConnectException;
        }
    }

    /** Where a copy's first segment starts. */
    long start(int id, Report.Leaderless partition) throws Hold {
        return getUnlessTooOld(id, "/extent/" + partition.name() + "/" + partition.topicId(), Proof.Extent.class)
                .orElse(Proof.Extent.NOTHING)
                .start();
    }

    private <T> Optional<T> getUnlessTooOld(int id, String path, Class<T> type) throws Hold {
        try {
            return Optional.of(JSON.readValue(fetch(id, path, DISK_TIMEOUT_MS), type));
        } catch (FileNotFoundException tooOld) {
            return Optional.empty();
        } catch (IOException silent) {
            throw silence(id);
        }
    }

    /** Goes on without a silent node only if an operator has given up on it. */
    void excuse(int id) throws Hold {
        if (!gone.contains(id)) {
            throw silence(id);
        }
    }

    /** What these nodes have as a batch. Unless one has it, each of {@code awaited} must have answered. */
    List<byte[]> batches(List<Integer> ids, List<Integer> awaited, Copy copy, long offset) throws Hold {
        List<byte[]> batches = new ArrayList<>();
        Hold hold = null;
        for (int id : ids) {
            Optional<byte[]> batch = report(id).flatMap(alive -> batch(id, copy, offset));
            batch.filter(bytes -> bytes.length > 0).ifPresent(batches::add);
            hold = batch.isEmpty() && awaited.contains(id) && !gone.contains(id) ? silence(id) : hold;
        }
        if (batches.isEmpty() && hold != null) {
            throw hold;
        }
        return batches;
    }

    /** See {@link Orders#isGivenHere}. */
    boolean hasOrder(int id, int gone) {
        return get(id, "/order/" + gone, Boolean.class, REPORT_TIMEOUT_MS).orElse(false);
    }

    /** Each node's {@link Lineage#mark}. Unless those that answer are enough, all must. A guard too old to ask is left out. */
    Map<Integer, String> marks(List<Integer> ids, Predicate<Map<Integer, String>> areEnough) throws Hold {
        Map<Integer, String> marks = new HashMap<>();
        Hold hold = null;
        for (int id : ids) {
            try {
                marks.put(id, JSON.readValue(fetch(id, "/lineage", REPORT_TIMEOUT_MS), String.class));
            } catch (FileNotFoundException tooOld) {
                continue;
            } catch (IOException silent) {
                hold = hold != null || gone.contains(id) ? hold : silence(id);
            }
        }
        if (hold != null && !areEnough.test(marks)) {
            throw hold;
        }
        return marks;
    }

    /** See {@link Disk#id}. It is "" too if the guard is too old to be asked, or an operator has given up on it. */
    String diskId(int id) throws Hold {
        try {
            return JSON.readValue(fetch(id, "/disk", REPORT_TIMEOUT_MS), String.class);
        } catch (FileNotFoundException tooOld) {
            return "";
        } catch (IOException silent) {
            excuse(id);
            return "";
        }
    }

    /** See {@link MetadataFiles#digest}. A guard that is too old to be asked does not say. */
    Optional<String> snapshotDigest(int id, String name) throws Hold {
        return getUnlessTooOld(id, "/snapshot/" + name, String.class);
    }

    /** See {@link QuorumState#epoch}. */
    int controllerEpoch(int id) throws Hold {
        return get(id, "/epoch", Integer.class, DISK_TIMEOUT_MS).orElseThrow(() -> silence(id));
    }

    Map<Integer, Position> metadataPositions(List<Integer> voters) throws Hold {
        return positions(voters, "/position/metadata");
    }

    Map<Integer, Position> positions(Report.Leaderless partition) throws Hold {
        return positions(partition.replicas(), "/position/" + partition.name() + "/" + partition.topicId());
    }

    /** See {@link Copy#batchesEnd}. */
    Map<Integer, Position> batchesEnds(Report.Leaderless partition) throws Hold {
        return positions(partition.replicas(), "/batches/" + partition.name() + "/" + partition.topicId());
    }

    /** See {@link Handover#send}. */
    InputStream wholeCopy(int id, Report.Leaderless partition) throws IOException {
        return open("GET", id, "/copy/" + partition.name() + "/" + partition.topicId(), DISK_TIMEOUT_MS);
    }

    /** Every copy must be heard from, for the silent one may be the only one that is whole. */
    private Map<Integer, Position> positions(List<Integer> ids, String path) throws Hold {
        Map<Integer, Position> positions = new HashMap<>();
        for (int id : ids) {
            var position = report(id).flatMap(alive -> get(id, path, Position.class, DISK_TIMEOUT_MS));
            if (position.isPresent()) {
                positions.put(id, position.get());
            } else if (!gone.contains(id)) {
                throw silence(id);
            }
        }
        return positions;
    }

    private static Hold silence(int id) {
        return new Hold("node " + id + " to say what its disk holds. If it is gone for good, run recover");
    }

    private byte[] fetch(int id, String path, int timeoutMs) throws IOException {
        try (var body = open("GET", id, path, timeoutMs)) {
            return body.readAllBytes();
        }
    }

    private InputStream open(String method, int id, String path, int timeoutMs) throws IOException {
        var connection = tls.request(addresses.get(id), path);
        connection.setRequestMethod(method);
        connection.setConnectTimeout(REPORT_TIMEOUT_MS);
        connection.setReadTimeout(timeoutMs);
        return connection.getInputStream();
    }

    private <T> Optional<T> get(int id, String path, Class<T> type, int timeoutMs) {
        try {
            return Optional.of(JSON.readValue(fetch(id, path, timeoutMs), type));
        } catch (IOException silent) {
            return Optional.empty();
        }
    }
}
