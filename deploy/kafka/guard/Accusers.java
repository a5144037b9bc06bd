package skewproof;

import java.util.Properties;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.server.AuthHelper;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Whose {@link Complaints} are heard: those of clients that the broker trusts as it does Skewproof's nodes.
 *
 * <p>If any listener asks for a login, the client must have logged in. If there is an authorizer, it must be allowed to
 * write to a log. With neither, anybody is heard, but then anybody may delete the topics too.
 */
final class Accusers {
    private final KafkaConfig config;
    private final Node node;
    private final boolean needLogin;

    Accusers(Properties settings, Node node) {
        this.config = KafkaConfig.fromProps(settings, false);
        this.node = node;
        this.needLogin = CollectionConverters.asJava(config.dataPlaneListeners()).stream().anyMatch(this::asksForLogin);
    }

    boolean include(RequestContext client, AuthHelper rights) {
        if (config.controllerListenerNames().contains(client.listenerName.value())) {
            return false;
        }
        if (needLogin && client.principal.getName().equals(KafkaPrincipal.ANONYMOUS.getName())) {
            return false;
        }
        return config.getString("authorizer.class.name").isBlank() || node.logTopics().stream()
                .anyMatch(topic -> rights.authorize(client, AclOperation.WRITE, ResourceType.TOPIC, topic, false, false, 1));
    }

    private boolean asksForLogin(Endpoint listener) {
        var settings = config.valuesWithPrefixOverride(new ListenerName(listener.listener()).configPrefix());
        return switch (listener.securityProtocol()) {
            case PLAINTEXT -> false;
            case SSL -> "required".equalsIgnoreCase(String.valueOf(settings.get("ssl.client.auth")));
            default -> true;
        };
    }
}
