-- The part in square brackets is in `peaks` and not in `task_peaks`.
SELECT m.machine_id, j.job_id, MAX(u.cpu) AS max_cpu, MAX(u.memory) AS max_memory, COUNT(*) AS `matches`
FROM machine_events m
JOIN task_events t ON t.machine_id = m.machine_id
JOIN job_events j ON j.job_id = t.job_id
JOIN task_usage u ON u.job_id = t.job_id AND u.task_index = t.task_index [AND u.machine_id = t.machine_id]
GROUP BY m.machine_id, j.job_id
