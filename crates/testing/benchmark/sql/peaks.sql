WITH m AS (SELECT machine_id, COUNT(*) AS n FROM machine_events GROUP BY 1),
     j AS (SELECT job_id, COUNT(*) AS n FROM job_events GROUP BY 1),
     t AS (SELECT job_id, task_index, machine_id, COUNT(*) AS n
           FROM task_events WHERE machine_id IS NOT NULL GROUP BY 1, 2, 3),
     u AS (SELECT job_id, task_index, machine_id, COUNT(*) AS n,
                  MAX(ranked(cpu)) AS cpu, MAX(ranked(memory)) AS memory
           FROM task_usage GROUP BY 1, 2, 3)
SELECT t.machine_id, t.job_id, unranked(MAX(u.cpu)) AS max_cpu, unranked(MAX(u.memory)) AS max_memory,
       SUM(m.n * j.n * t.n * u.n) AS matches
FROM m
JOIN t ON t.machine_id = m.machine_id
JOIN j ON j.job_id = t.job_id
JOIN u ON u.job_id = t.job_id AND u.task_index = t.task_index AND u.machine_id = t.machine_id
GROUP BY 1, 2
