"""A client for Skewproof: it sends records exactly once, and follows queries. See docs/using/python.md."""

from skewproof.client import Client
from skewproof.gateways import Error, Rejected, Unavailable
from skewproof.producer import Producer, Saved
from skewproof.subscription import Update

__all__ = ["Client", "Error", "Producer", "Rejected", "Saved", "Unavailable", "Update"]
