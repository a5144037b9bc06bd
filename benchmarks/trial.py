import collections, json, os, re, subprocess, sys, time, tempfile, datetime
from pathlib import Path
B = "target/release/skewproof"
TR = "warn,skewproof=info,skewproof_gateway::subscriptions=debug"
AGES = {"y": "--seconds 40 --shift-every 15", "o": "--seconds 60 --shift-every 30 --head-start 15m --retention 2m"}
def run(binary, view, age, seed, knobs="", slow=0, perf=None, out=print):
    env = os.environ | {"RUST_LOG": TR} | dict(("X_" + it).split("=") for it in knobs.split())
    with tempfile.TemporaryDirectory(dir=os.environ.get("RUN")) as d:
        line = f"{binary} bench --feed lifecycle --seed {seed} --sample-above 0 --check-rows {os.environ.get('ROWS', 1000)} {AGES.get(age, age)} --view {view} --workers 10 --worker-threads 20 --dir {d} --json {d}/r.json".split()
        bench = subprocess.Popen(line, env=env, stdout=open(f"{d}/out", "w"), stderr=subprocess.STDOUT)
        logs, sampler, began = {}, None, None
        while bench.poll() is None:
            for p in set(Path(d).glob("*/output/*.log")) - logs.keys(): logs[p] = p.open(errors="replace")
            if perf and not began and any("a round" in p.read_text(errors="replace")[-3000:] for p in logs if "gateway" in p.name and p.exists()): began = time.time()
            if began and not sampler and time.time() > began + 20:
                roles = {}
                for it in Path("/proc").glob("[0-9]*/cmdline"):
                    try: words = it.read_text().split("\0")
                    except OSError: continue
                    if d in " ".join(words): roles |= {it.parent.name: w for w in words if w in ("worker", "router", "gateway", "log", "coordinator")}
                Path(perf + ".roles").write_text(json.dumps(roles))
                sampler = subprocess.Popen(f"perf record -q -N -e cpu-clock -F 299 -o {perf} -p {','.join(roles)} -- sleep 15".split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(0.5)
        text = "".join(f.read() for f in logs.values())
        if "KEEP" in os.environ: Path(os.environ["KEEP"]).write_text(text)
        if bench.returncode: return out(f"{knobs} FAILED " + Path(d, "out").read_text()[-300:])
        r = json.loads(Path(d, "r.json").read_text())
    cores, secs = r["cores_by_role"], r["p99_ms_by_second"]
    worst = sorted(sorted(enumerate(secs), key=lambda it: -it[1])[:6])
    out(" ".join([f"# {Path(binary).name[:9]} {view} {age[:1]} {seed} {knobs} {r['exact']} p50 {r['p50_ms']} p99 {r['p99_ms']} mid {sorted(secs)[len(secs)//2]} c{sum(cores.values()):.2f}", *(f"{k[0]}{v:.2f}" for k, v in cores.items() if v > .9),
        *(f"{it['kind'][:2]}{it['p99_ms']}" for it in r["dashboards"]), *(f"{v}@{i}" for i, v in worst), "mv", *(f"{m['started_at_s']:.1f}" for m in r["migrations"]), f"lanes {text.count('moves from lane')}"]))
    if slow: out(slow_rounds(text, slow, age))
def slow_rounds(text, most, age):
    diag, rounds, applied = None, [], collections.defaultdict(int)
    for m in re.finditer(r"stages: applied version=(\d+) age_us=(\d+)", text): applied[m[1]] = max(applied[m[1]], int(m[2]) // 1000)
    for l in text.splitlines():
        if m := re.search(r"DIAG (\d+) (\d+) (\d+) (\d+) \|(.*)", l): diag = m
        elif m := re.search(r"^(\S+) .*a round version=(\d+) view_name=Some.* lane=(\d+) asked_ms=(\d+) published_ms=(\d+)", l):
            t = datetime.datetime.fromisoformat(m[1].rstrip("Z")).timestamp()
            words = diag[5].split() if diag and diag[1] == m[2] else []
            words = words if len(words) < 8 else words[:4] + [f"..{len(words)}.."] + words[-3:]
            rounds.append((t, int(m[3]), int(m[4]), int(m[5]), f"a{applied[m[2]]} " + (f"m{diag[4]} " + " ".join(words) if words else "")))
    if not rounds: return ""
    t0 = rounds[0][0]; rounds = [r for r in rounds if r[0] > t0 + 15 * (age == "o") and r[1] < 9]
    shared = sorted(r[3] for r in rounds if r[1] == 0)
    top = sorted(sorted(rounds, key=lambda r: r[2] - r[3])[:most])
    return f"pub {shared[len(shared)//2]} {shared[len(shared)*9//10]}; " + "; ".join(f"{t-t0:.1f}{f'L{lane}' * bool(lane)} {a}-{p} {w}" for t, lane, a, p, w in top)
def show(perf, pattern, most=60):
    roles, total, each = json.loads(Path(perf + ".roles").read_text()), collections.Counter(), collections.Counter()
    for l in subprocess.run(f"perf script -i {perf} -F comm,pid,ip,sym -G".split(), capture_output=True, text=True).stdout.splitlines():
        m = re.match(r"\s*(.*?)\s+(\d+)\s+([0-9a-f]+) (.*)", l)
        if m and m[2] in roles and re.match(pattern, role := roles[m[2]] + "/" + re.sub(r"-\d+", "", m[1])):
            kernel = m[3].startswith("ffff"); total[role] += 1; total["kernel"] += kernel
            name = re.sub(r"::\{[^}]*\}+|::h[0-9a-f]{16}", "", m[4]).split("::<")[0]
            each["K" * kernel + ".".join(re.findall(r"\w+", name)[-2:])[-30:]] += 1
    return " ".join(f"{k} {n*100/299/15:.0f};" for k, n in total.most_common(6) + each.most_common(most))
if __name__ == "__main__":
    a = sys.argv
    if a[1] == "slot":
        count, spool = Path("/tmp/count"), Path("/tmp/spool"); spool.touch()
        n = int(count.read_text()) if count.exists() else 0; count.write_text(str(n + 1))
        def out(line):
            with spool.open("a") as f: f.write(line + "\n")
        jobs = Path(a[2]).read_text().splitlines()
        for job in (jobs[n].split(" && ") if n < len(jobs) else []):
            try: eval(job)
            except Exception as e: out(f"{job} {e!r}")
        text = spool.read_text(); print(text[:1950], end=""); spool.write_text(text[1950:])
    elif a[1] == "show": print(show(a[2], a[3], 90))
    else: run(a[1], a[2], a[3], a[4], a[5], int(a[6]), a[7] if len(a) > 7 else None)
