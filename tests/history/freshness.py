"""How long records took to reach each subscriber."""

import bisect
import math
from collections import defaultdict

from . import model, ranges


def staleness(posts, sights, versions, prefixes):
    """Sorted seconds, for each request and subscriber, from when its oldest record fell due.

    A request that never shows whole was given up, or was lost and is reported as such.
    """
    arrivals = defaultdict(list)
    for sight in sights:
        if sight.subscribed and sight.question != model.PRODUCERS:
            arrivals[sight.client].append((sight.version, sight.ended))
    delays = []
    for post in posts:
        producer, wanted = (post["stream"], post["producer"]), ((post["first"], post["end"]),)
        shown = bisect.bisect(versions, False, key=lambda v: not ranges.minus(wanted, prefixes[v].get(producer, ())))
        if shown < len(versions):
            for times in arrivals.values():
                position = bisect.bisect(times, (versions[shown], 0))
                delays.append(times[position][1] - post["due"] if position < len(times) else math.inf)
    return sorted(delays)
