package skewproof;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Times round trips from this guard to one other, for {@link SlowNode}. */
final class RoundTrips {
    private static final Duration PAUSE = Duration.ofMillis(50);
    /** The stalls are those of this time, and the median is that of its last so many trips. */
    private static final int LAST_TRIPS = 24;
    private static final Duration WINDOW = Duration.ofSeconds(4);
    /** One lost packet delays a round trip by at least 200 ms. */
    private static final Duration STALL = Duration.ofMillis(190);
    private static final Duration OUTAGE = Duration.ofSeconds(1);
    private static final Duration OUTAGES_KEPT_FOR = Duration.ofSeconds(15);

    private final int other;
    private final Peers peers;
    private final Deque<Trip> trips = new ArrayDeque<>();
    /** When each recent outage ended. */
    private final Deque<Long> outages = new ArrayDeque<>();
    /** The other guard's process, and when it last answered. */
    private long process;
    private long answeredAt;

    private record Trip(long endedAt, long nanos) {}

    /** How the other guard's present process has lately answered. */
    record Summary(int trips, long medianNanos, int stalls, int outages) {}

    RoundTrips(int other, Peers peers) {
        this.other = other;
        this.peers = peers;
    }

    /** Never returns. The pause varies, so that it cannot keep step with a node that runs in bursts. */
    void measure() {
        for (; ; LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(2 * PAUSE.toNanos()))) {
            long began = System.nanoTime();
            peers.process(other).ifPresent(answer -> note(answer, began));
        }
    }

    private synchronized void note(long answer, long began) {
        long now = System.nanoTime();
        if (answer != process) {
            // A restart is no outage, and a process that is still starting is slow.
            trips.clear();
            outages.clear();
        } else if (now - answeredAt > OUTAGE.toNanos()) {
            outages.add(now);
        }
        process = answer;
        answeredAt = now;
        trips.add(new Trip(now, now - began));
        forget(now);
    }

    private void forget(long now) {
        trips.removeIf(trip -> now - trip.endedAt() > WINDOW.toNanos());
        outages.removeIf(endedAt -> now - endedAt > OUTAGES_KEPT_FOR.toNanos());
    }

    synchronized Summary summary() {
        forget(System.nanoTime());
        long[] times = trips.stream().skip(Math.max(0, trips.size() - LAST_TRIPS)).mapToLong(Trip::nanos).sorted().toArray();
        int stalls = (int) trips.stream().filter(trip -> trip.nanos() >= STALL.toNanos()).count();
        return new Summary(times.length, times.length == 0 ? 0 : times[times.length / 2], stalls, outages.size());
    }
}
