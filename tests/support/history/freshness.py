"""How long records took to reach each subscriber."""

import bisect
import math
from collections import defaultdict

from . import model, ranges


def staleness(posts, sights, versions, prefixes):
    """Sorted seconds, for each request and subscriber, from when its oldest record fell due.

    A request that never shows whole, because it was refused and given up, is stale for ever.
    """
    arrivals = defaultdict(list)
    for sight in sights:
        if sight.subscribed and sight.question != model.PRODUCERS:
            arrivals[sight.client].append((sight.version, sight.ended))
    delays = []
    for post in posts:
        producer, wanted = (post["stream"], post["producer"]), ((post["first"], post["end"]),)
        shown = bisect.bisect(versions, False, key=lambda v: not ranges.minus(wanted, prefixes[v].get(producer, ())))
        for times in arrivals.values():
            position = bisect.bisect(times, (versions[shown], 0)) if shown < len(versions) else len(times)
            delays.append(times[position][1] - post["due"] if position < len(times) else math.inf)
    return sorted(delays)
