package skewproof;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.CtConstructor;
import javassist.NotFoundException;
import javassist.expr.ExprEditor;
import javassist.expr.FieldAccess;
import org.apache.kafka.raft.LeaderAndEpoch;

/**
 * Has two controllers wait longer for each other while the third is silent and one of their disks is slow.
 *
 * <p>They give each other up after about a second, so that a failover is quick. But taking office, or following a new
 * leader, takes five fsyncs in the thread that answers. On a slow disk each leader is then deposed as it begins. With
 * the third gone nobody better can be elected, so waiting costs nothing. No timeout bears on what is committed.
 *
 * <p>Kafka reads the setting only once, so the wait is added where its two timers are set.
 *
 * @param others the other controllers
 */
public record Patience(List<Integer> others, Peers peers, SlowDisk disk) {
    private static final Duration PAUSE = Duration.ofMillis(250);
    /** The usual timeouts are enough for a disk that is faster than this. */
    private static final Duration SLOW = Duration.ofMillis(100);
    private static final int FSYNCS = 10;
    private static final Duration LONGEST = Duration.ofSeconds(10);
    private static volatile int extraMs;

    /** It fails if Kafka's classes have already been loaded. */
    static void install() throws NotFoundException, CannotCompileException {
        lengthen("FollowerState", "fetchTimer", "fetchTimeoutMs");
        lengthen("LeaderState", "checkQuorumTimer", "checkQuorumTimeoutMs");
    }

    private static void lengthen(String name, String timer, String timeout) throws NotFoundException, CannotCompileException {
        CtClass state = new ClassPool(true).get(LeaderAndEpoch.class.getPackageName() + "." + name);
        for (CtConstructor constructor : state.getDeclaredConstructors()) {
            constructor.insertAfter("this." + timer + ".reset((long) this." + timeout + ");");
        }
        state.instrument(new ExprEditor() {
            @Override
            public void edit(FieldAccess access) throws CannotCompileException {
                if (access.isReader() && access.getFieldName().equals(timeout)) {
                    access.replace("$_ = $proceed() + skewproof.Patience.extraMs();");
                }
            }
        });
        state.toClass(LeaderAndEpoch.class);
    }

    public static int extraMs() {
        return extraMs;
    }

    /** Never returns. */
    void watch() {
        for (; ; LockSupport.parkNanos(PAUSE.toNanos())) {
            long slowest = Stream.concat(Stream.of(disk.times()), others.stream().map(peers::diskTimes).flatMap(Optional::stream))
                    .mapToLong(SlowDisk.Times::shortestNanos)
                    .max()
                    .orElse(0);
            boolean isNeeded = slowest >= SLOW.toNanos() && peers.reports(others).size() < others.size();
            extraMs = isNeeded ? (int) Duration.ofNanos(Math.min(FSYNCS * slowest, LONGEST.toNanos())).toMillis() : 0;
        }
    }
}
