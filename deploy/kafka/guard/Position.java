package skewproof;

/**
 * How far a log goes: the leader epoch of its last entry, then the offset after it.
 *
 * <p>If any of some copies of a log holds every acknowledged entry, then the furthest of them does.
 */
record Position(int epoch, long offset) implements Comparable<Position> {
    static final Position EMPTY = new Position(-1, 0);

    @Override
    public int compareTo(Position other) {
        return epoch != other.epoch ? Integer.compare(epoch, other.epoch) : Long.compare(offset, other.offset);
    }

    boolean isBehind(Position other) {
        return compareTo(other) < 0;
    }

    Position furthest(Position other) {
        return isBehind(other) ? other : this;
    }
}
