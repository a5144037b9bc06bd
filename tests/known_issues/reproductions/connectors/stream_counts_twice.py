#!/usr/bin/env python3
"""stream_counts_twice.py BIN [control]: T1 says that each message of a topic counts once, except after the listed rewrites and restores. A stream has copied a compacted
topic. While the cluster is stopped, two keys are written again, compaction removes their old messages (which were the first and the last that it had copied), and
the topic's cleanup.policy is changed to delete. No broker fails. The stream then takes the partition for restored, and copies all of it again. In the control the
topic stays compacted. Last line: messages that count more than once, unless the read fails by name."""

from lib import *
from lib_connectors import *
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

k = Kafka()
c = Follower(k)
t = k.topic("prices", cleanup_policy="compact", segment_ms=1000, min_cleanable_dirty_ratio=0, min_compaction_lag_ms=0)
numbers = iter(range(9999))
put = lambda key: k.put(t, key, {"n": next(numbers)})
for key in range(100):
    put(key)
assert len(c.follow("STREAM", "s", "n INT", t)) == 100
c.stop()
put(0)
put(99)


def is_compacted():
    time.sleep(1.5)
    put(f"filler {time.time()}")
    return not {0, 99} & {m.offset() for m in k.read(t)}


assert until(is_compacted, 90)
if not CONTROL:
    [
        f.result(30)
        for f in k.admin.incremental_alter_configs(
            [
                ConfigResource(
                    "topic",
                    t,
                    incremental_configs=[ConfigEntry("cleanup.policy", "delete", incremental_operation=AlterConfigOpType.SET)],
                )
            ]
        ).values()
    ]
    time.sleep(2)
assert c.start()
put("last")
last = next(numbers) - 1
assert until(lambda: (r := c.q(f"SELECT 1 FROM s_rows WHERE n = {last}")) and (not is_error(r) or is_refusal(r)), 60)
time.sleep(2)
r = c.t("SELECT count(*) - count(DISTINCT n) FROM s_rows")
c.t("SELECT error FROM s_rejected")
print(0 if is_refusal(r) else r[0][0])
