package skewproof;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/**
 * Makes the guard's connections. If the brokers use TLS among themselves, so does it, with their certificate, and it
 * answers only callers that have one from the same authority. As between Skewproof's nodes, no host's name is checked.
 */
final class Tls {
    private final Map<String, Object> clientSettings = new HashMap<>();
    /** Both are null without TLS. */
    private final SSLContext context;
    /** A connection is used again only under the same factory. */
    private final SSLSocketFactory sockets;

    Tls(Properties settings) {
        if (!"SSL".equals(settings.getProperty("inter.broker.listener.name"))) {
            context = null;
            sockets = null;
            return;
        }
        clientSettings.put("security.protocol", "SSL");
        settings.stringPropertyNames().stream()
                .filter(name -> name.startsWith("ssl.") && AdminClientConfig.configNames().contains(name))
                .forEach(name -> clientSettings.put(name, settings.getProperty(name)));
        var factory = new DefaultSslEngineFactory();
        factory.configure(new AdminClientConfig(forClientOf("localhost:1")).values());
        context = factory.sslContext();
        sockets = context.getSocketFactory();
    }

    /** The settings for one of Kafka's own clients. */
    Map<String, Object> forClientOf(String broker) {
        Map<String, Object> settings = new HashMap<>(clientSettings);
        settings.put("bootstrap.servers", broker);
        return settings;
    }

    HttpServer listen(InetSocketAddress address) throws IOException {
        if (context == null) {
            return HttpServer.create(address, 0);
        }
        HttpsServer server = HttpsServer.create(address, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context) {
            @Override
            public void configure(HttpsParameters parameters) {
                var demands = context.getDefaultSSLParameters();
                demands.setNeedClientAuth(true);
                parameters.setSSLParameters(demands);
            }
        });
        return server;
    }

    /** A request to the guard at {@code address}, which has yet to be sent. */
    HttpURLConnection request(String address, String path) throws IOException {
        var url = URI.create((context == null ? "http://" : "https://") + address + path).toURL();
        var connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
        if (connection instanceof HttpsURLConnection secured) {
            secured.setSSLSocketFactory(sockets);
            secured.setHostnameVerifier((host, session) -> true);
        }
        return connection;
    }

    /** One that is not connected yet. */
    Socket socket() throws IOException {
        return sockets == null ? new Socket() : sockets.createSocket();
    }
}
