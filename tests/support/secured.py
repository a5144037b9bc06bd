"""A folder of credentials, and a cluster that uses it."""

import http.client
import ssl
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import psycopg

from support.harness import BINARY, PATIENCE, Cluster


class Credentials:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.tokens = {"skewproof": self.command("init")}

    def command(self, name, *arguments):
        line = [BINARY, "credentials", name, self.directory, *arguments]
        return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def add_user(self, name, *roles):
        self.tokens[name] = self.command("add-user", name, *roles)
        return self.tokens[name]

    def trust(self):
        """TLS that checks the server strictly, and shows no certificate."""
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        return context


class SecuredCluster(Cluster):
    """What it inherits acts as the administrator."""

    def __init__(self, directory, credentials, *flags, **options):
        super().__init__(directory, "--credentials", credentials.directory, *flags, **options)
        self.credentials, self.tokens = credentials, credentials.tokens

    def connect(self, gateway=0, user="skewproof", **options):
        options = {"password": self.tokens.get(user), "connect_timeout": PATIENCE, **options}
        return psycopg.connect(self.sql_urls[gateway], user=user, autocommit=True, **options)

    def https(self, gateway=0):
        address = urlsplit(self.http_urls[gateway]).netloc
        return http.client.HTTPSConnection(address, timeout=PATIENCE, context=self.credentials.trust())

    def request(self, method, path, body=None, headers=None, gateway=0, user="skewproof"):
        bearer = {"Authorization": f"Bearer {self.tokens[user]}"} if user else {}
        connection = self.https(gateway)
        try:
            connection.request(method, path, body, {**bearer, **(headers or {})})
            answer = connection.getresponse()
            return answer.status, answer.read()
        finally:
            connection.close()
