CREATE STREAM machines (machine_id BIGINT NOT NULL, platform TEXT, capacity DOUBLE PRECISION);
CREATE STREAM jobs (job_id BIGINT NOT NULL, owner TEXT, class INT, budget DECIMAL(12,2), due DATE);
CREATE STREAM tasks (job_id BIGINT NOT NULL, task_index INT NOT NULL, machine_id BIGINT, priority INT);
CREATE STREAM usage (at TIMESTAMP, job_id BIGINT, task_index INT, machine_id BIGINT, cpu DOUBLE PRECISION);
CREATE MATERIALIZED VIEW peaks AS
SELECT m.machine_id, j.job_id, MAX(u.cpu) AS max_cpu, COUNT(*) AS matches
FROM machines m
JOIN tasks t ON t.machine_id = m.machine_id
JOIN jobs j ON j.job_id = t.job_id
JOIN usage u ON u.job_id = t.job_id AND u.task_index = t.task_index AND u.machine_id = t.machine_id
GROUP BY m.machine_id, j.job_id;
CREATE STREAM one (
    i INT, b BIGINT, f DOUBLE PRECISION, n DECIMAL(9,3), s TEXT, yes BOOLEAN, d DATE, t TIMESTAMP, zero INT, nothing INT
);
