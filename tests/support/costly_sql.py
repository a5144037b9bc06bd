"""Short statements that would take much time or memory."""


def listed(item, count):
    return ", ".join(item.replace("#", str(number)) for number in range(count))


# Each is quick while `k` is 1, and takes minutes or days for the `k` beside it.
ENDLESS = {
    "like": ("repeat(t, k) ~~ ('%' || repeat(t, k / 2) || 'b')", 4_000_000),
    "trim": ("ltrim(repeat(t, k), repeat('b', k) || t) <> ''", 16_000_000),
    "pattern": ("substring(repeat(t, k) FROM '" + "a{1,250}" * 20 + "[bc]') <> ''", 16_000_000),
}
