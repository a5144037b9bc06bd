import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.api.common.JobExecutionResult;
import org.apache.flink.api.common.accumulators.LongCounter;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;

/**
 * Runs one view as a streaming job on a local cluster, checks its answer and prints a table row.
 *
 * <p>Arguments: the exported folder, the view (peaks or task_peaks), and a file of SQL. State is on
 * the heap and there are no checkpoints. The clock starts once the query has been planned.
 */
public class Peaks {
    private static final int PARALLELISM = 8;

    /** Sums a hash of each row of a changelog, less each retracted row, as the peers' Answer does. */
    public static class Digest extends RichFlatMapFunction<Row, Long> {
        private final LongCounter rows = new LongCounter();
        private final LongCounter digest = new LongCounter();

        @Override
        public void open(OpenContext context) {
            getRuntimeContext().addAccumulator("rows", rows);
            getRuntimeContext().addAccumulator("digest", digest);
        }

        @Override
        public void flatMap(Row row, Collector<Long> nothing) {
            long hash = 1;
            for (int column = 0; column < row.getArity(); column++) {
                Object value = row.getField(column);
                long word = value instanceof Double real ? Double.doubleToLongBits(real) : (Long) value;
                hash = (hash ^ word) * 0x9e3779b97f4a7c15L;
                hash ^= hash >>> 29;
            }
            long sign = row.getKind() == RowKind.INSERT || row.getKind() == RowKind.UPDATE_AFTER ? 1 : -1;
            rows.add(sign);
            digest.add(sign * hash);
        }
    }

    private static void declare(StreamTableEnvironment tables, Path folder, String stream, String columns) {
        tables.executeSql("""
                CREATE TABLE %s (%s)
                WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'csv', 'csv.null-literal' = '')
                """.formatted(stream, columns, folder.resolve(stream).toUri()));
    }

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]), sql = Path.of(args[2]);
        String view = args[1];

        Configuration settings = new Configuration();
        settings.setString("rest.bind-address", "127.0.0.1");
        settings.setString("pipeline.object-reuse", "true");
        settings.setString("restart-strategy.type", "none");
        settings.setString("taskmanager.memory.network.min", "512m");
        settings.setString("taskmanager.memory.network.max", "512m");
        settings.setString("table.exec.mini-batch.enabled", System.getProperty("minibatch", "true"));
        settings.setString("table.exec.mini-batch.allow-latency", "1s");
        settings.setString("table.exec.mini-batch.size", "10000");
        var job = StreamExecutionEnvironment.createLocalEnvironment(PARALLELISM, settings);
        var tables = StreamTableEnvironment.create(job);
        String task = "job_id BIGINT, task_index INT, machine_id BIGINT";
        declare(tables, folder, "machine_events", "machine_id BIGINT");
        declare(tables, folder, "job_events", "job_id BIGINT");
        declare(tables, folder, "task_events", task);
        declare(tables, folder, "task_usage", task + ", cpu DOUBLE, memory DOUBLE");

        // The two views differ only in whether usage is matched by machine.
        String query = Files.readString(sql).replaceAll("\\[(.*?)]", view.equals("peaks") ? "$1" : "");
        tables.toChangelogStream(tables.sqlQuery(query), Schema.newBuilder().build(), ChangelogMode.all())
                .flatMap(new Digest())
                .sinkTo(new DiscardingSink<>());

        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long start = system.getProcessCpuTime();
        JobExecutionResult result = job.execute();
        double cpuSeconds = (system.getProcessCpuTime() - start) / 1e9;

        String expected = Files.readString(folder.resolve(view + ".answer"));
        long events = Long.parseLong(expected.split(" ")[0]);
        var totals = result.getAllAccumulatorResults();
        String found = events + " " + totals.get("rows") + " " + totals.get("digest");
        if (!found.equals(expected)) {
            throw new IllegalStateException("events, rows and digest are " + found + ", not " + expected);
        }
        System.out.printf("| %s | %s | %d | %.1f | %.1f | %.0f |%n", view, sql.getFileName(), events,
                result.getNetRuntime() / 1e3, cpuSeconds, events / cpuSeconds / 1e3);
    }
}
