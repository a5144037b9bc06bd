"""What a run asks for. CI's machines are shared, so its limits only catch a stall. See strict.py for the others."""

import sys
from typing import NamedTuple

from support.history.recorder import PATIENCE


class Limits(NamedTuple):
    """All in seconds."""

    calm_p99: float
    going_on: float
    version_time_error: float


USUAL = Limits(calm_p99=60, going_on=PATIENCE, version_time_error=60)
PROMISED = Limits(calm_p99=2, going_on=10, version_time_error=1)

STRICT_FLAG = "--strict"
IS_STRICT = STRICT_FLAG in sys.argv
LIMITS = PROMISED if IS_STRICT else USUAL
