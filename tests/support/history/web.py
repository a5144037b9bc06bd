"""HTTP to a gateway. A secured one's URL carries the token, as in `https://ann:TOKEN@host:6876`.

Set SSL_CERT_FILE to the cluster's `ca.pem`.
"""

import contextlib
import functools
import http.client
import ssl
from urllib.parse import urlsplit

FAILURES = (OSError, http.client.HTTPException)
_trust = functools.cache(ssl.create_default_context)


def address(url):
    return urlsplit(url).netloc.rpartition("@")[2]


def connect(url, timeout):
    if url.startswith("https:"):
        return http.client.HTTPSConnection(address(url), timeout=timeout, context=_trust())
    return http.client.HTTPConnection(address(url), timeout=timeout)


@contextlib.contextmanager
def request(url, method, path, timeout, body=None, kind=None, token=None):
    """Yields the answer. `token` replaces that of the URL."""
    connection = connect(url, timeout)
    token = token or urlsplit(url).password
    headers = {"Content-Type": kind, "Authorization": token and f"Bearer {token}"}
    with contextlib.closing(connection):
        connection.request(method, path, body, {name: value for name, value in headers.items() if value})
        yield connection.getresponse()
