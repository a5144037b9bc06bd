package skewproof;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes this node's broker out of service for as long as the others cannot use it.
 *
 * <p>Kafka judges a broker by the heartbeats that it sends. So one that can connect out, but accepts no
 * connections or answers no requests, goes on leading partitions that nobody can write to. This asks other guards
 * to try the broker, and has Kafka fence it while they fail. Kafka does the same after a network fault, so a wrong
 * judgement costs a failover and nothing more.
 */
record Reach(int self, Map<Integer, String> brokers, Peers peers, Node node, Tls tls) {
    private static final Logger LOG = LoggerFactory.getLogger(Reach.class);
    private static final String REASON = "other nodes to get answers from its broker";
    private static final int PROBE_TIMEOUT_MS = 1000;
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration TOLERATED = Duration.ofSeconds(3);
    /** With two others in service, no partition is left short of replicas. */
    private static final int ACCUSERS = 2;
    /** ApiVersions, version 0, with no client id: the one request that needs no login. */
    private static final byte[] PROBE = ByteBuffer.allocate(14)
            .putInt(10).putShort((short) 18).putShort((short) 0).putInt(0).putShort((short) -1).array();

    /** Never returns. */
    void watch() {
        for (long reached = System.nanoTime(); ; LockSupport.parkNanos(PAUSE.toNanos())) {
            if (!isShutOut()) {
                reached = System.nanoTime();
                if (node.awaited().contains(REASON)) {
                    LOG.info("Serving again");
                    node.comeBack(REASON);
                }
            } else if (!node.awaited().contains(REASON) && System.nanoTime() - reached > TOLERATED.toNanos()) {
                LOG.warn("Other nodes get no answer from this broker, so it stands aside until they do");
                node.standAside(REASON);
            }
        }
    }

    /** Only a node whose own broker answers may accuse, so brokers that are all overloaded all stay. */
    private boolean isShutOut() {
        var nextFirst = Comparator.<Integer, Boolean>comparing(id -> id < self).thenComparing(id -> id);
        int accusers = 0;
        for (int id : brokers.keySet().stream().filter(id -> id != self).sorted(nextFirst).toList()) {
            Optional<Boolean> reaches = peers.reaches(id, self, 3 * PROBE_TIMEOUT_MS);
            if (reaches.orElse(false)) {
                return false;
            }
            if (reaches.isPresent() && answers(id) && ++accusers == ACCUSERS) {
                return true;
            }
        }
        return false;
    }

    /** Whether a broker answers a request from here. */
    boolean answers(int id) {
        if (!brokers.containsKey(id)) {
            return false;
        }
        URI address = URI.create("tcp://" + brokers.get(id));
        try (Socket socket = tls.socket()) {
            socket.connect(new InetSocketAddress(address.getHost(), address.getPort()), PROBE_TIMEOUT_MS);
            socket.setSoTimeout(PROBE_TIMEOUT_MS);
            socket.getOutputStream().write(PROBE);
            var answer = new DataInputStream(socket.getInputStream());
            answer.skipNBytes(answer.readInt());
            return true;
        } catch (IOException silent) {
            return false;
        }
    }
}
