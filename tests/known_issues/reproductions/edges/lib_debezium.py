"""A real PostgreSQL, and a real Debezium in Kafka Connect. Everything is on 127.0.0.1.
Maven fetches Debezium once, unless DEBEZIUM names a folder of its jars. POSTGRES names the folder of initdb, if that is not Debian's."""

from lib import *
from lib_topics import *
import glob, pwd

VERSION = "3.7.1.Final"


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as s:
        return s.getsockname()[1]


def jars():
    folder = os.environ.get("DEBEZIUM") or f"{os.environ.get('RUNS', '/tmp')}/debezium-{VERSION}"
    if not os.path.isdir(folder):
        with tempfile.TemporaryDirectory(dir=os.path.dirname(folder)) as d:
            open(d + "/pom.xml", "w").write(
                "<project><modelVersion>4.0.0</modelVersion><groupId>x</groupId><artifactId>x</artifactId><version>1</version><dependencies><dependency>"
                f"<groupId>io.debezium</groupId><artifactId>debezium-connector-postgres</artifactId><version>{VERSION}</version></dependency></dependencies></project>"
            )
            subprocess.run(
                ["mvn", "-q", "-B", "-f", d + "/pom.xml", "dependency:copy-dependencies", f"-DoutputDirectory={d}/jars"],
                check=True,
                stdout=sys.stderr,
                timeout=150,
            )
            if not os.path.isdir(folder):
                os.rename(d + "/jars", folder)
    return folder


class Source:
    """PostgreSQL with logical decoding."""

    def __init__(s):
        s.dir = tempfile.mkdtemp(prefix="pg-", dir=os.environ.get("RUNS", "/tmp"))
        s.port = free_port()
        s.connects = []
        folder = os.environ.get("POSTGRES") or max(glob.glob("/usr/lib/postgresql/*/bin"))
        how = {"cwd": s.dir, "stdout": open(s.dir + "/log", "w"), "stderr": subprocess.STDOUT}
        if not os.getuid():
            how["user"] = pwd.getpwnam("nobody").pw_uid
            os.chown(s.dir, how["user"], -1)
        subprocess.run(
            [folder + "/initdb", "-D", "data", "-U", "skewproof", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync"],
            check=True,
            **how,
        )
        settings = [
            "listen_addresses=127.0.0.1",
            f"port={s.port}",
            "unix_socket_directories=",
            "wal_level=logical",
            "fsync=off",
            "timezone=UTC",
        ]
        s.server = subprocess.Popen([folder + "/postgres", "-D", "data", *(w for it in settings for w in ("-c", it))], **how)
        atexit.register(s.end)
        assert until(
            lambda: (
                not subprocess.run(
                    [folder + "/createdb", "-h", "127.0.0.1", "-p", str(s.port), "-U", "skewproof", "skewproof"],
                    capture_output=True,
                ).returncode
            ),
            30,
        )
        s.q = Pg(s.port).q

    def end(s):
        for it in s.connects:
            it.kill()
            it.wait()
        s.server.send_signal(signal.SIGQUIT)
        s.server.wait()
        if not os.environ.get("KEEP"):
            shutil.rmtree(s.dir, ignore_errors=True)

    def capture(s, k, name="shop", schemas=True, **more):
        """Starts Debezium with its default settings, and gives the prefix of its topics. It returns once the snapshot is done."""
        at, converter, prefix = f"{s.dir}/{name}", "org.apache.kafka.connect.json.JsonConverter", f"{name}{RUN}"
        worker = {
            "bootstrap.servers": k.boot,
            "listeners": f"http://127.0.0.1:{free_port()}",
            "rest.advertised.host.name": "127.0.0.1",
            "offset.storage.file.filename": at + ".offsets",
            "plugin.discovery": "service_load",
            **{f"{it}.converter": converter for it in ("key", "value")},
            **{f"{it}.converter.schemas.enable": str(schemas).lower() for it in ("key", "value")},
        }
        connector = {
            "name": prefix,
            "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
            "plugin.name": "pgoutput",
            "topic.prefix": prefix,
            "slot.name": name,
            "publication.name": name,
            "database.hostname": "127.0.0.1",
            "database.port": s.port,
            "database.user": "skewproof",
            "database.password": "unused",
            "database.dbname": "skewproof",
            "topic.creation.default.replication.factor": 3,
            "topic.creation.default.partitions": 1,
            **{n.replace("_", "."): v for n, v in more.items()},
        }
        for end, settings in (".worker", worker), (".connector", connector):
            open(at + end, "w").write("".join(f"{n}={v}\n" for n, v in settings.items()))
        kafka = subprocess.run(
            [os.environ.get("KAFKA", "scripts/kafka"), "fetch"], stdout=subprocess.PIPE, text=True, check=True
        ).stdout.strip()
        s.connects.append(
            subprocess.Popen(
                [
                    "java",
                    "-Xmx512m",
                    "-cp",
                    f"{kafka}:{jars()}/*",
                    "-Dlog4j2.level=WARN",
                    "org.apache.kafka.connect.cli.ConnectStandalone",
                    at + ".worker",
                    at + ".connector",
                ],
                stdout=open(at + ".log", "a"),
                stderr=subprocess.STDOUT,
            )
        )
        streams = f"SELECT 1 FROM pg_replication_slots JOIN pg_stat_replication ON pid = active_pid WHERE slot_name = '{name}' AND state = 'streaming'"
        assert until(lambda: s.connects[-1].poll() is not None or s.q(streams), 90) and s.connects[-1].poll() is None, open(
            at + ".log"
        ).read()[-3000:]
        return prefix + ".public."
