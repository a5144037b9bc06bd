package skewproof;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * Tells an operator's order to recover from a stranger's request.
 *
 * <p>While {@code scripts/kafka recover} runs, it holds a lock on a file in its node's private folder. A guard obeys
 * only if it sees that lock, or another survivor's guard does. So an order needs access to a node's files, the machines
 * share no secret, and nothing is left that could be used again.
 */
record Orders(Path folder, List<Integer> others, Peers peers) {
    boolean isGiven(int gone) throws IOException {
        return isGivenHere(gone) || others.stream().anyMatch(id -> id != gone && peers.hasOrder(id, gone));
    }

    /** A process may try a file's lock only once at a time. */
    synchronized boolean isGivenHere(int gone) throws IOException {
        try (FileChannel order = FileChannel.open(folder.resolve("recover-without-" + gone))) {
            return order.tryLock(0, Long.MAX_VALUE, true) == null;
        } catch (NoSuchFileException none) {
            return false;
        }
    }
}
