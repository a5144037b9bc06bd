"""Brokers, a mock of Confluent's schema registry, and relations that follow topics. Everything is on 127.0.0.1."""

from lib import *
import http.server
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewPartitions, NewTopic
from confluent_kafka.schema_registry import Schema, SchemaReference, SchemaRegistryClient
from confluent_kafka.serialization import MessageField, SerializationContext

CONTROL = sys.argv[-1] == "control"
CASE = next((a for a in sys.argv[2:] if a != "control"), None)
RUN = os.urandom(3).hex()


def of_value(topic):
    return SerializationContext(topic, MessageField.VALUE)


def of_key(topic):
    return SerializationContext(topic, MessageField.KEY)


def until(test, seconds, step=0.2):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end:
        time.sleep(step)
    return got


class Kafka:
    """Starts three brokers, unless BOOTSTRAP names some of your own on loopback."""

    def __init__(s):
        s.boot = os.environ.get("BOOTSTRAP")
        s.made = []
        if not s.boot:
            s.dir = tempfile.mkdtemp(prefix="kafka-", dir=os.environ.get("RUNS", "/tmp"))
            atexit.register(lambda: (s.run("stop"), shutil.rmtree(s.dir, ignore_errors=True)))
            s.boot = s.run("start").split()[1]
        else:
            atexit.register(lambda: s.made and [f.exception() for f in s.admin.delete_topics(s.made).values()])
        s.admin = AdminClient({"bootstrap.servers": s.boot, "log_level": 0})
        s.p = s.producer()

    def run(s, verb, *more):
        return subprocess.run(
            [os.environ.get("KAFKA", "scripts/kafka"), verb, s.dir, *more], stdout=subprocess.PIPE, text=True, timeout=200
        ).stdout

    def producer(s, **more):
        return Producer(
            {
                "bootstrap.servers": s.boot,
                "log_level": 0,
                "enable.idempotence": True,
                "message.max.bytes": 20 << 20,
                **{k.replace("_", "."): v for k, v in more.items()},
            }
        )

    def topic(s, name, partitions=1, **config):
        t = f"{name}-{RUN}"
        s.admin.create_topics([NewTopic(t, partitions, 3, config={k.replace("_", "."): str(v) for k, v in config.items()})])[
            t
        ].result(30)
        s.made.append(t)
        time.sleep(0.3)
        return t

    def put(s, topic, key, value, flush=True, **more):
        raw = lambda v: v if v is None or isinstance(v, bytes) else json.dumps(v).encode()

        def done(error, _):
            assert not error, error

        for _ in range(600):
            try:
                s.p.produce(topic, raw(value), raw(key), on_delivery=done, **more)
                break
            except BufferError:
                s.p.poll(0.1)
        else:
            raise Exception("the producer stays full")
        if flush:
            s.flush()

    def flush(s):
        assert s.p.flush(60) == 0

    def consumer(s, level):
        return Consumer(
            {
                "bootstrap.servers": s.boot,
                "group.id": "unused",
                "log_level": 0,
                "enable.auto.commit": False,
                "enable.partition.eof": True,
                "isolation.level": level,
            }
        )

    def partitions(s, topic):
        return sorted(s.admin.list_topics(topic, 10).topics[topic].partitions)

    def ends(s, topic):
        c = s.consumer("read_uncommitted")
        try:
            return [c.get_watermark_offsets(TopicPartition(topic, p), 10)[1] for p in s.partitions(topic)]
        finally:
            c.close()

    def read(s, topic):
        c, left, out, end = s.consumer("read_committed"), set(s.partitions(topic)), [], time.time() + 60
        c.assign([TopicPartition(topic, p, -2) for p in left])
        while left:
            assert time.time() < end
            m = c.poll(1)
            if m is not None:
                left.discard(m.partition()) if m.error() else out.append(m)
        c.close()
        return out


class Registry:
    """The part of Confluent's API that serializers and readers use."""

    def __init__(s):
        s.schemas, s.subjects, s.asked, s.hook = [], {}, [], lambda path: None

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(h, *a):
                pass

            def serve(h):
                path = [U.unquote(p) for p in U.urlparse(h.path).path.strip("/").split("/")]
                s.asked.append(h.path)
                code, body = s.hook(path) or s.answer(
                    h.command, path, json.loads(h.rfile.read(int(h.headers.get("Content-Length", 0))) or "null")
                )
                body = json.dumps(body).encode()
                h.send_response(code)
                h.send_header("Content-Type", "application/vnd.schemaregistry.v1+json")
                h.send_header("Content-Length", str(len(body)))
                h.end_headers()
                h.wfile.write(body)

            do_GET = do_POST = serve

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        s.url = f"http://127.0.0.1:{server.server_port}"
        os.environ["no_proxy"] = os.environ["NO_PROXY"] = "127.0.0.1"
        s.client = SchemaRegistryClient({"url": s.url})

    def add(s, subject, schema, kind="AVRO", references=()):
        it = {
            "schema": schema,
            **({} if kind == "AVRO" else {"schemaType": kind}),
            **({"references": list(references)} if references else {}),
        }
        if it not in s.schemas:
            s.schemas.append(it)
        number, versions = s.schemas.index(it) + 1, s.subjects.setdefault(subject, [])
        if number not in versions:
            versions.append(number)
        return number

    def answer(s, verb, path, body):
        version = lambda subject, number: (
            200,
            {"subject": subject, "id": number, "version": s.subjects[subject].index(number) + 1, **s.schemas[number - 1]},
        )
        if path[:2] == ["schemas", "ids"]:
            return (
                (200, s.schemas[int(path[2]) - 1])
                if 0 < int(path[2]) <= len(s.schemas)
                else (404, {"error_code": 40403, "message": "Schema not found"})
            )
        if path[0] == "associations":
            return 200, []
        if path[0] == "subjects" and verb == "POST":
            return version(
                path[1], s.add(path[1], body["schema"], body.get("schemaType") or "AVRO", body.get("references") or ())
            )
        if path[0] == "subjects" and path[1] in s.subjects:
            return version(path[1], s.subjects[path[1]][-1 if path[3] == "latest" else int(path[3]) - 1])
        return 404, {"error_code": 40401, "message": "Subject not found"}

    def avro(s, schema):
        from confluent_kafka.schema_registry.avro import AvroSerializer

        return AvroSerializer(s.client, json.dumps(schema))

    def protobuf(s, kind, **conf):
        from confluent_kafka.schema_registry.protobuf import ProtobufSerializer

        return ProtobufSerializer(kind, s.client, {k.replace("_", "."): v for k, v in conf.items()})

    def options(s, encoding):
        return f", encoding = '{encoding}', schema_registry = '{s.url}'"


def record(name, /, **fields):
    return {"type": "record", "name": name, "fields": [{"name": n, "type": t} for n, t in fields.items()]}


def proto_file(pool, name, messages, imports=(), package="corp"):
    """Adds a proto3 file to a pool, as protoc would. `messages` is {name: [(type, field), ...]}. Gives their classes."""
    from google.protobuf import descriptor_pb2 as D, message_factory

    f = D.FileDescriptorProto(name=name, package=package, syntax="proto3", dependency=imports)
    for message, fields in messages.items():
        m = f.message_type.add(name=message)
        for number, (ty, field) in enumerate(fields, 1):
            m.field.add(
                name=field,
                number=number,
                label=1,
                **(
                    {"type": 11, "type_name": ty}
                    if ty[0] == "."
                    else {"type": 14, "type_name": ty[5:]}
                    if ty[:5] == "enum "
                    else {"type": "TYPE_" + ty.upper()}
                ),
            )
    pool.AddSerializedFile(f.SerializeToString())
    return [message_factory.GetMessageClass(pool.FindMessageTypeByName(f"{package}.{m}")) for m in messages]


class Follower(Cluster):
    def __init__(s, kafka, *args):
        s.k = kafka
        super().__init__(*args, workers=2)
        assert hasattr(s, "sql"), open(s.root + "/up.log").read()[-600:]

    def must(s, sql, timeout=60):
        r = s.q(sql, timeout)
        assert not isinstance(r, str), (sql, r)
        return r

    def create(s, kind, name, columns, topic, options=""):
        """A stream or a table that reads the topic. Its rows are in NAME_rows."""
        s.must(f"CREATE {kind} {name} ({columns}) WITH (kafka_topic = '{topic}', kafka_brokers = '{s.k.boot}'{options})")
        s.must(f"CREATE MATERIALIZED VIEW {name}_rows AS SELECT * FROM {name}")

    def reached(s, name, topic, seconds=40):
        end = [[str(sum(s.k.ends(topic)))]]
        return until(
            lambda: (
                s.q(
                    f"SELECT coalesce(sum(next_sequence), 0) FROM skewproof.producers WHERE stream = '{name}' AND user_name IS NULL"
                )
                == end
            ),
            seconds,
        )

    def copied(s, name, topic, seconds=40):
        assert s.reached(name, topic, seconds), (name, "was not copied", s.state(name))

    def follow(s, kind, name, columns, topic, options=""):
        s.create(kind, name, columns, topic, options)
        s.copied(name, topic)
        return s.rows(name)

    def state(s, name):
        return s.q(f"SELECT source_state, source_lag, source_error FROM skewproof.streams WHERE stream = '{name}'")

    def rows(s, name):
        return sorted(s.must(f"SELECT * FROM {name}_rows"), key=str)

    def rejects(s, name):
        return [r[0] for r in s.must(f"SELECT error FROM {name}_rejected ORDER BY kafka_partition, kafka_offset")]
