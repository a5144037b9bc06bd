package skewproof;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node's broker out of service while it is slow to answer, loses packets, or keeps falling silent.
 *
 * <p>Every append waits for every replica that is in sync, and Kafka trusts a broker again as soon as it is heard. So
 * each guard times {@link RoundTrips} to the others. This one asks two others how they find it, and how they find each
 * other. It stands aside only if both find it sick and each other sound, so a stall of all the nodes blames nobody.
 *
 * <p>As with a {@link SlowDisk}, it does so only while the others can do without it, and a wrong judgement costs a
 * failover and cannot lose an entry.
 */
record SlowNode(int self, List<Integer> others, Peers peers, Node node) {
    private static final Logger LOG = LoggerFactory.getLogger(SlowNode.class);
    private static final String REASON = "other nodes to find it as prompt as each other";
    private static final Duration PAUSE = Duration.ofMillis(300);
    /** A node is slow if half of at least {@link #TRIPS} round trips take this long, and {@link #RATIO} times the others'. */
    private static final Duration SLOW = Duration.ofMillis(25);
    private static final int TRIPS = 12;
    private static final int RATIO = 10;
    /** It is lossy if this many have stalled, and none of the others'. */
    private static final int STALLS = 4;
    /** It flaps if it has had this many outages, and the others none. */
    private static final int OUTAGES = 2;
    /** How long it must be sound before the broker returns. This doubles if it soon has to stand aside again. */
    private static final Duration FIRST_PROBATION = Duration.ofSeconds(3);
    private static final Duration MAX_PROBATION = Duration.ofMinutes(5);
    private static final Duration MEMORY = Duration.ofMinutes(1);

    /** Never returns. */
    void watch() {
        long probation = FIRST_PROBATION.toNanos();
        long sickAt = System.nanoTime() - probation - MEMORY.toNanos();
        for (boolean isAside = false; ; LockSupport.parkNanos(PAUSE.toNanos())) {
            Optional<String> symptom = symptom();
            boolean isSpare = node.othersAreInSync() && !node.holdsAScarceCopy();
            long sinceSick = System.nanoTime() - sickAt;
            if (!isAside && isSpare && symptom.isPresent()) {
                probation = sinceSick < probation + MEMORY.toNanos()
                        ? Math.min(2 * probation, MAX_PROBATION.toNanos())
                        : FIRST_PROBATION.toNanos();
                LOG.warn("Two other nodes find that this one {}, so its broker stands aside", symptom.get());
                node.standAside(REASON);
                isAside = true;
            } else if (isAside && (!isSpare || (symptom.isEmpty() && sinceSick > probation))) {
                LOG.info(isSpare ? "Serving again: this node answers promptly" : "Serving again: the other brokers need this one");
                node.comeBack(REASON);
                isAside = false;
            }
            if (isAside && symptom.isPresent()) {
                sickAt = System.nanoTime();
            }
        }
    }

    /** What the next two nodes agree is wrong with this one. */
    private Optional<String> symptom() {
        if (others.size() < 2) {
            return Optional.empty();
        }
        int next = (int) others.stream().filter(id -> id < self).count();
        int one = others.get(next % others.size());
        int another = others.get((next + 1) % others.size());
        return symptomSeenBy(one, another).filter(any -> symptomSeenBy(another, one).isPresent());
    }

    private Optional<String> symptomSeenBy(int judge, int peer) {
        return peers.roundTrips(judge, self)
                .filter(own -> own.medianNanos() >= SLOW.toNanos() || own.stalls() >= STALLS || own.outages() >= OUTAGES)
                .flatMap(own -> peers.roundTrips(judge, peer).flatMap(its -> compare(own, its)));
    }

    private static Optional<String> compare(RoundTrips.Summary own, RoundTrips.Summary peer) {
        if (peer.trips() < TRIPS) {
            return Optional.empty();
        } else if (own.outages() >= OUTAGES && peer.outages() == 0) {
            return Optional.of("keeps falling silent");
        } else if (own.stalls() >= STALLS && peer.stalls() == 0) {
            return Optional.of("often stalls");
        }
        boolean isSlow = own.trips() >= TRIPS && own.medianNanos() >= Math.max(SLOW.toNanos(), RATIO * peer.medianNanos());
        return isSlow ? Optional.of("takes " + own.medianNanos() / 1_000_000 + " ms to answer") : Optional.empty();
    }
}
