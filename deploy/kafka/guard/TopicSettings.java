package skewproof;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import javassist.CannotCompileException;
import javassist.ClassPool;
import javassist.CtClass;
import javassist.NotFoundException;
import kafka.server.ControllerServer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;

/**
 * Has the controller refuse to weaken the settings of a log's topics.
 *
 * <p>Skewproof's nodes notice a weak setting only once it is in force, and by then Kafka may have deleted what a lowered
 * retention allows. Kafka's own plug-in for this is shown neither the settings that a topic had, nor those that a request
 * resets by leaving them out. So a call is added to the controller's validator, which is shown both.
 */
public final class TopicSettings {
    private static final String NAMES = ".*-(control|input)";
    /** The same as in crates/storage/log/src/kafka/requirements.rs. */
    private static final String GUARDED = "skewproof.guarded";

    private record Requirement(String name, String wanted, Predicate<String> allows) {
        static Requirement exactly(String name, String wanted) {
            return new Requirement(name, wanted, wanted::equalsIgnoreCase);
        }

        static Requirement equalTo(String name, long wanted) {
            return new Requirement(name, "" + wanted, value -> isNumber(value) && Long.parseLong(value) == wanted);
        }

        static Requirement atLeast(String name, long least) {
            return new Requirement(name, least + " or more", value -> isNumber(value) && Long.parseLong(value) >= least);
        }

        private static boolean isNumber(String value) {
            return value.matches("[-+]?\\d{1,18}");
        }

        boolean isMetBy(Map<String, String> settings) {
            return settings.get(name) != null && allows.test(settings.get(name).trim());
        }
    }

    private static final Requirement FLUSHED = Requirement.equalTo("flush.messages", 1);
    private static final Requirement LARGE_ENTRIES = Requirement.atLeast("max.message.bytes", 33 << 20);
    /** The same as in crates/storage/log/src/kafka/requirements.rs. */
    private static final List<Requirement> REQUIREMENTS = List.of(
            FLUSHED,
            LARGE_ENTRIES,
            Requirement.atLeast("min.insync.replicas", 2),
            Requirement.exactly("unclean.leader.election.enable", "false"),
            Requirement.exactly("cleanup.policy", "delete"),
            Requirement.equalTo("retention.ms", -1),
            Requirement.equalTo("retention.bytes", -1));

    private TopicSettings() {}

    /** Adds the check to this node's controller. It fails if Kafka's class has already been loaded. */
    static void install() throws NotFoundException, CannotCompileException {
        ClassPool classes = new ClassPool(true);
        CtClass validator = classes.get(ControllerServer.class.getPackageName() + ".ControllerConfigurationValidator");
        CtClass[] parameters = classes.get(new String[] {ConfigResource.class.getName(), "java.util.Map", "java.util.Map"});
        validator.getDeclaredMethod("validate", parameters).insertBefore("skewproof.TopicSettings.check($1, $2, $3);");
        validator.toClass(ControllerServer.class);
    }

    /** Adds a setting to each description of a log's topic, by which Skewproof's nodes know that the broker has a guard. */
    public static void announceGuard(DescribeConfigsResponseData answer) {
        for (var result : answer.results()) {
            boolean isTopic = result.resourceType() == ConfigResource.Type.TOPIC.id();
            if (isTopic && result.resourceName().matches(NAMES) && !result.configs().isEmpty()) {
                var settings = new ArrayList<>(result.configs());
                settings.add(new DescribeConfigsResourceResult()
                        .setName(GUARDED)
                        .setValue("true")
                        .setReadOnly(true)
                        .setConfigSource(ConfigSource.DEFAULT_CONFIG.id()));
                result.setConfigs(settings);
            }
        }
    }

    /** Somebody else's topic may have such a name, but hardly these two settings as well. */
    static boolean belongsToALog(ConfigResource resource, Map<String, String> settings) {
        boolean isNamedSo = resource.type() == ConfigResource.Type.TOPIC && resource.name().matches(NAMES);
        return isNamedSo && FLUSHED.isMetBy(settings) && LARGE_ENTRIES.isMetBy(settings);
    }

    /** Fails if a log's topic would lose a setting that it needs. One that is already too weak may be mended by steps. */
    public static void check(ConfigResource resource, Map<String, String> proposed, Map<String, String> present) {
        if (!belongsToALog(resource, present)) {
            return;
        }
        for (Requirement required : REQUIREMENTS) {
            if (required.isMetBy(present) && !required.isMetBy(proposed)) {
                throw new PolicyViolationException("%s is a Skewproof log, which could lose records unless %s stays %s"
                        .formatted(resource.name(), required.name(), required.wanted()));
            }
        }
    }
}
