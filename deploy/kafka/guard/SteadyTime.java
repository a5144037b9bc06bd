package skewproof;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.Time;

/**
 * The time of day when the process started, plus the time since. It does not jump when the clock is set.
 *
 * <p>Kafka's controllers time each other out by the latest time of day that they have seen. After a clock has
 * been an hour ahead for a moment, its controller waits an hour for a dead leader, and votes for no other.
 */
final class SteadyTime implements Time {
    private final long startMs = System.currentTimeMillis();
    private final long startNs = System.nanoTime();

    @Override
    public long milliseconds() {
        return startMs + TimeUnit.NANOSECONDS.toMillis(nanoseconds() - startNs);
    }

    @Override
    public long nanoseconds() {
        return System.nanoTime();
    }

    @Override
    public void sleep(long ms) {
        SYSTEM.sleep(ms);
    }
}
