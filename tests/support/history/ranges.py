"""Sets of sequence numbers, as sorted tuples of half-open ranges that neither overlap nor touch."""


def union(ranges):
    merged = []
    for first, end in sorted(ranges):
        if merged and first <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], end)
        elif first < end:
            merged.append([first, end])
    return tuple(map(tuple, merged))


def minus(ranges, others):
    left, position = [], 0
    for first, end in ranges:
        while position < len(others) and others[position][0] < end:
            start, stop = others[position]
            if start > first:
                left.append((first, start))
            first = max(first, stop)
            if stop > end:
                break
            position += 1
        if first < end:
            left.append((first, end))
    return tuple(left)


def size(ranges):
    return sum(end - first for first, end in ranges)


def held(next_sequence, beyond):
    """The numbers that a row of skewproof.producers stands for."""
    islands = (tuple(map(int, part.split("-"))) for part in (beyond or "").split(",") if part)
    return union([(0, next_sequence), *islands])
