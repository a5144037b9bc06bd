import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.util.ArrayList;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Runs Debezium's engine, and writes its events to Kafka. Arguments: the brokers, then NAME=VALUE settings. */
public class Relay {
    public static void main(String[] arguments) {
        Properties settings = new Properties();
        for (int index = 1; index < arguments.length; index++) {
            String[] setting = arguments[index].split("=", 2);
            settings.setProperty(setting[0], setting[1]);
        }
        Map<String, Object> brokers = Map.of("bootstrap.servers", arguments[0]);
        var producer = new KafkaProducer<>(brokers, new StringSerializer(), new StringSerializer());
        DebeziumEngine.ChangeConsumer<ChangeEvent<String, String>> relay = (events, committer) -> {
            var sent = new ArrayList<Future<?>>();
            for (var event : events) {
                sent.add(producer.send(new ProducerRecord<>(event.destination(), event.key(), event.value())));
            }
            for (int index = 0; index < sent.size(); index++) {
                try {
                    sent.get(index).get();
                } catch (java.util.concurrent.ExecutionException error) {
                    throw new IllegalStateException(error);
                }
                committer.markProcessed(events.get(index));
            }
            committer.markBatchFinished();
        };
        DebeziumEngine.CompletionCallback exit = (success, message, error) -> {
            System.err.println(message + ": " + error);
            Runtime.getRuntime().halt(1);
        };
        DebeziumEngine.create(Json.class).using(settings).using(exit).notifying(relay).build().run();
    }
}
