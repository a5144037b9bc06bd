package skewproof;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has an active controller whose disk is slow resign, so that a faster one is elected.
 *
 * <p>With three controllers Kafka's own timeouts depose it. With two, {@link Patience} keeps it in office, and every
 * change of a leader or an in-sync set then queues behind its fsyncs. A resignation is safe at any moment.
 *
 * @param others the other controllers
 */
record SlowController(int self, List<Integer> others, Peers peers, SlowDisk disk, Node node) {
    private static final Logger LOG = LoggerFactory.getLogger(SlowController.class);
    private static final Duration PAUSE = Duration.ofMillis(250);
    /** The same controller may win again. It then keeps its office this long, so that changes still get through. */
    private static final Duration TERM = Duration.ofSeconds(15);

    /** Never returns. */
    void watch() {
        for (; ; LockSupport.parkNanos(PAUSE.toNanos())) {
            Report.Quorum quorum = Patience.extraMs() > 0 ? node.quorum() : null;
            // Once it has committed something in this office, the other has its log and can win.
            if (quorum != null && quorum.leader() == self && quorum.committed() >= 0 && anotherIsFaster()) {
                LOG.warn("This controller resigns, since another's disk is much faster");
                node.resign(quorum.epoch());
                LockSupport.parkNanos(TERM.toNanos());
            }
        }
    }

    private boolean anotherIsFaster() {
        SlowDisk.Times own = disk.times();
        return others.stream().map(peers::diskTimes).flatMap(Optional::stream).anyMatch(own::isFarSlowerThan);
    }
}
