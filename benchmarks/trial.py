import collections, json, os, re, subprocess, sys, time
from pathlib import Path
BIN = os.environ.get("BIN", "../candidate/target/release/skewproof")
C = "SPARE=8000"; D = C + " LIFO=1"; E = D + " READY=2"; F = E + " GT=4"
P, T = "peaks", "task_peaks"
ROUNDS = [
    [(P, "PLAIN=0"), (P, "PLAIN=0"), (P, "PLAIN=1"), (P, C), (P, D)],
    [(P, E), (P, F), (P, F + " MARK=20 ENTRY=20"), (P, F + " CORES=20"), (P, F + " CORES=10")],
    [(P, F + " REST=3000"), (P, F + " GHUGE=1"), (P, C + " READY=2 GT=4"), (T, "PLAIN=0"), (T, F), (T, F + " CORES=20")],
]
SHOWN = [(P, "worker"), (T, "worker"), (P, "gateway/http"), (P, "router"), (P, "gateway/[^h]|log|coord")]
def run(view, knobs, perf=False):
    env = os.environ | dict(("X_" + it).split("=") for it in knobs.split())
    line = f"{BIN} bench --feed lifecycle --seed 7 --sample-above 0 --check-rows 20 --seconds {os.environ.get('S', 24)} --shift-every 10 --view {view} --workers 10 --worker-threads 20 --json /tmp/r.json {os.environ.get('FL', '')}".split()
    if perf:
        line = f"perf record -q -N -e cpu-clock -F 499 -o /tmp/{view}.perf --".split() + line
    bench = subprocess.Popen(line, env=env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(10)
    roles = {}
    for it in Path("/proc").glob("[0-9]*/cmdline"):
        try: words = it.read_text().split("\0")
        except OSError: continue
        if "node" in words[:2]:
            roles |= {it.parent.name: w for w in words if w in ("worker", "router", "gateway", "log", "coordinator")}
    out = bench.communicate()[0]
    if perf: Path(f"/tmp/{view}.roles").write_text(json.dumps(roles))
    if bench.returncode: return print(view, knobs, "FAILED", out[-200:])
    r = json.loads(Path("/tmp/r.json").read_text())
    cores = r["cores_by_role"]
    p50, p99 = re.search(r"job_events +(\d+) +(\d+)", out).groups()
    worst = sorted(((v or 0, i) for i, v in enumerate(r.get("p99_ms_by_second", []))), reverse=True)[:4]
    print(view, knobs, f"| {sum(cores.values()):.2f}", *(f"{k[0]}{v:.2f}" for k, v in cores.items()), f"p50 {p50} p99 {p99}",
          f"{sum(r['memory_by_role'].values())/1e9:.1f}GB", *(f"{v}@{i}" for v, i in worst), r["exact"], flush=True)
def show(view, pattern):
    roles, total, each = json.loads(Path(f"/tmp/{view}.roles").read_text()), collections.Counter(), collections.Counter()
    for l in subprocess.run(f"perf script -i /tmp/{view}.perf -F comm,pid,ip,sym -G".split(), capture_output=True, text=True).stdout.splitlines():
        m = re.match(r"\s*(.*?)\s+(\d+)\s+([0-9a-f]+) (.*)", l)
        if m and m[2] in roles and re.match(pattern, role := roles[m[2]] + "/" + re.sub(r"-\d+", "", m[1])):
            kernel = m[3].startswith("ffff"); total[role] += 1; total["kernel"] += kernel
            name = re.sub(r"::\{[^}]*\}+|::h[0-9a-f]{16}", "", m[4]).split("::<")[0]
            each["K" * kernel + ".".join(re.findall(r"\w+", name)[-2:])[-26:]] += 1
    f = 1e9 / 499 / 48e6
    print(" ".join(f"{k} {n*f:.0f};" for k, n in [(view, 0)] + total.most_common(7) + each.most_common(99))[:1950])
count = Path("/tmp/trial-count"); n = int(count.read_text()) if count.exists() else 0; count.write_text(str(n + 1))
if n < len(ROUNDS):
    for case in ROUNDS[n]: run(*case)
else:
    view, pattern = SHOWN[(n - len(ROUNDS)) % len(SHOWN)]
    if not Path(f"/tmp/{view}.perf").exists(): run(view, F, True)
    show(view, pattern)
