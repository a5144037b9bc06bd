-- Corvane watches a fleet of machines that run jobs made of tasks.
-- Each `ts` is in microseconds since the Unix epoch, by the producer's clock.

CREATE STREAM machine_events (
    ts BIGINT NOT NULL, machine_id BIGINT NOT NULL, event_type INT NOT NULL,
    platform TEXT, cpu_capacity DOUBLE PRECISION, memory_capacity DOUBLE PRECISION
);

CREATE STREAM job_events (
    ts BIGINT NOT NULL, job_id BIGINT NOT NULL, event_type INT NOT NULL,
    owner TEXT, scheduling_class INT
);

-- A task that waits to be placed has no machine.
CREATE STREAM task_events (
    ts BIGINT NOT NULL, job_id BIGINT NOT NULL, task_index INT NOT NULL, machine_id BIGINT,
    event_type INT NOT NULL, priority INT, cpu_request DOUBLE PRECISION, memory_request DOUBLE PRECISION
);

CREATE STREAM task_usage (
    ts BIGINT NOT NULL, job_id BIGINT NOT NULL, task_index INT NOT NULL, machine_id BIGINT NOT NULL,
    cpu DOUBLE PRECISION, memory DOUBLE PRECISION
);

-- Each job's highest readings on each machine. `matches` exposes a lost or repeated record.
CREATE MATERIALIZED VIEW peaks AS
SELECT m.machine_id, j.job_id, MAX(u.cpu) AS max_cpu, MAX(u.memory) AS max_memory, COUNT(*) AS matches
FROM machine_events m
JOIN task_events t ON t.machine_id = m.machine_id
JOIN job_events j ON j.job_id = t.job_id
JOIN task_usage u ON u.job_id = t.job_id AND u.task_index = t.task_index AND u.machine_id = t.machine_id
GROUP BY m.machine_id, j.job_id;

-- The same, but a task's readings count on every machine that it has been placed on.
CREATE MATERIALIZED VIEW task_peaks AS
SELECT m.machine_id, j.job_id, MAX(u.cpu) AS max_cpu, MAX(u.memory) AS max_memory, COUNT(*) AS matches
FROM machine_events m
JOIN task_events t ON t.machine_id = m.machine_id
JOIN job_events j ON j.job_id = t.job_id
JOIN task_usage u ON u.job_id = t.job_id AND u.task_index = t.task_index
GROUP BY m.machine_id, j.job_id;
