-- Each stream is aggregated before it is joined, and the task is summed out before machines and
-- jobs are multiplied in. The parts in square brackets are in `peaks` and not in `task_peaks`.
WITH m AS (SELECT machine_id, COUNT(*) AS n FROM machine_events GROUP BY machine_id),
j AS (SELECT job_id, COUNT(*) AS n FROM job_events GROUP BY job_id),
t AS (
    SELECT job_id, task_index, machine_id, COUNT(*) AS n
    FROM task_events WHERE machine_id IS NOT NULL GROUP BY job_id, task_index, machine_id
),
u AS (
    SELECT job_id, task_index, [machine_id,] MAX(cpu) AS cpu, MAX(memory) AS memory, COUNT(*) AS n
    FROM task_usage GROUP BY job_id, task_index[, machine_id]
),
g AS (
    SELECT t.machine_id, t.job_id, MAX(u.cpu) AS cpu, MAX(u.memory) AS memory, SUM(t.n * u.n) AS n
    FROM t JOIN u ON u.job_id = t.job_id AND u.task_index = t.task_index [AND u.machine_id = t.machine_id]
    GROUP BY t.machine_id, t.job_id
)
SELECT g.machine_id, g.job_id, g.cpu AS max_cpu, g.memory AS max_memory, g.n * m.n * j.n AS `matches`
FROM g JOIN m ON m.machine_id = g.machine_id JOIN j ON j.job_id = g.job_id
