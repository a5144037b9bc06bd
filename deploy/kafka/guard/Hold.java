package skewproof;

/** It is not yet safe to go on. The message says what is being waited for. */
final class Hold extends Exception {
    private static final long serialVersionUID = 1;

    Hold(String waitingFor) {
        super(waitingFor, null, false, false);
    }
}
