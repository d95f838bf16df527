package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The sidecar at a socket. Each call has a connection of its own, so there is nothing to close. */
public final class Client {
    private static final int SEARCH_ATTEMPTS = 3;

    private final Path socket;

    /** Uses the socket that {@code KESTREL_SOCKET} names. */
    public Client() {
        this(Path.of(System.getenv().getOrDefault("KESTREL_SOCKET", "")));
    }

    /** Uses the given socket. */
    public Client(Path socket) {
        if (socket.toString().isEmpty()) {
            throw new KestrelException(Reason.INVALID, "name the sidecar's socket, or set KESTREL_SOCKET");
        }
        this.socket = socket;
    }

    /** Starts a session. */
    public Session open(Controller controller) {
        return new Session(socket, controller);
    }

    /** Reads a record linearizably. */
    public Entry get(String key) {
        return Json.GSON.fromJson(call(new Request("get").with("key", key), Reason.REFUSED), Entry.class);
    }

    /** Reads the record that has an alias, linearizably, or fails with {@code NOT_FOUND}. */
    public Entry resolve(String alias) {
        return Json.GSON.fromJson(call(new Request("resolve").with("key", alias), Reason.REFUSED), Entry.class);
    }

    /** Says where a key is stored, whether or not the record exists. */
    public Location locate(String key) {
        return Json.GSON.fromJson(call(new Request("locate").with("key", key), Reason.REFUSED), Location.class);
    }

    /** Lists the controllers of a pool that may hold any of the caller's keys. It asks every cell. */
    public List<Peer> peers(String pool) {
        return List.of(Json.GSON.fromJson(call(new Request("peers").with("pool", pool), Reason.REFUSED), Peer[].class));
    }

    /** Lists records with their values, in key order. It is no snapshot. Close the stream. */
    public Stream<Entry> list(String prefix) {
        return list(prefix, "", true);
    }

    /** Is like {@link #list(String)}, for one owner unless that is empty. */
    public Stream<Entry> list(String prefix, String owner, boolean values) {
        Request request = new Request("list").with("prefix", prefix).with("owner", owner).with("values", values);
        var connection = new Connection(socket);
        return items(connection, connection.ask(request, Reason.REFUSED), Entry.class);
    }

    /**
     * Returns the changes under a prefix of one home, from now on. It has started when this returns, and outlives
     * failures of nodes. If the sidecar stops, or another thread closes the stream, it fails with {@code REFUSED}.
     */
    public Stream<Change> watch(String prefix) {
        return watch(new Request("watch").with("prefix", prefix));
    }

    /** Is like {@link #watch(String)}, but resumes after a revision. */
    public Stream<Change> watch(String prefix, long after) {
        return watch(new Request("watch").with("prefix", prefix).with("after", after));
    }

    private Stream<Change> watch(Request request) {
        var connection = new Connection(socket);
        JsonObject started = connection.ask(request, Reason.REFUSED);
        connection.waitWithoutLimit();
        return items(connection, started, Change.class).skip(1);
    }

    /**
     * Returns a snapshot of the records under a prefix, in any homes, and then every change to them. Homes that are
     * in the cursor resume there, or fail with {@code COMPACTED} if that is too late. If the sidecar stops, it
     * fails with {@code REFUSED}: feed again from the cursor. Close the stream.
     */
    public Stream<FeedBatch> feed(String prefix, Map<String, String> cursor) {
        return new Feed(socket, prefix, cursor, Clock.SYSTEM::micros).open(false);
    }

    /** Is like {@link #feed(String, Map)}, but the homes that exist now have an empty snapshot. */
    public Stream<FeedBatch> feedFromNow(String prefix) {
        return new Feed(socket, prefix, null, Clock.SYSTEM::micros).open(true);
    }

    /** Is like {@link #feed(String, Map)}, but has no writes, and tells of each change of owner at once. */
    public Stream<FeedBatch> feedOfOwners(String prefix, Map<String, String> cursor) {
        return new Feed(socket, prefix, cursor, Clock.SYSTEM::micros).ownersOnly().open(false);
    }

    /** Has the sidecar keep the owners of the records under a prefix in memory. Close the router. */
    public Router router(String prefix) {
        return new Router(socket, prefix);
    }

    /** Saves a value under a fence, for a caller with the owner's identity, and returns the new version. */
    public long put(String key, byte[] value, long fence) {
        return put(key, value, fence, null);
    }

    /** Is like {@link #put(String, byte[], long)}, but replaces the record's expiry unless that is null. */
    public long put(String key, byte[] value, long fence, Expiry expiry) {
        return put(key, value, fence, expiry, null);
    }

    /** Is like {@link #put(String, byte[], long, Expiry)}, but also changes the aliases unless that is null. */
    public long put(String key, byte[] value, long fence, Expiry expiry, Aliases aliases) {
        Request request = new Request("fenced_put").with("key", key).with("value", value).with("fence", fence);
        return call(request.with("expiry", expiry).with("aliases", aliases), Reason.UNKNOWN).getAsLong();
    }

    /** Removes a record under a fence, and ends its lease. */
    public void delete(String key, long fence) {
        call(new Request("fenced_delete").with("key", key).with("fence", fence), Reason.UNKNOWN);
    }

    /** Reports what has just been measured of some hosts of this site. */
    public void report(Report... hosts) {
        long measuredMicros = Clock.SYSTEM.micros();
        Request request = new Request("report").with("hosts", List.of(hosts));
        try (var connection = new Connection(socket)) {
            connection.ask(request.with("age_ms", (Clock.SYSTEM.micros() - measuredMicros) / 1000 + 1), Reason.UNKNOWN);
        }
    }

    /** Says that hosts are about to report. From now on, an answer that lacks their reports is flagged. */
    public void announce(String... hosts) {
        call(new Request("announce").with("ids", List.of(hosts)), Reason.UNKNOWN);
    }

    /** Says that hosts have stopped reporting, so that their silence flags no answer. */
    public void retire(String... hosts) {
        call(new Request("retire").with("ids", List.of(hosts)), Reason.UNKNOWN);
    }

    /** Finds hosts whose reports match and are at most 5 s old when this returns. */
    public Answer search(Query query) {
        long beganMicros = Clock.SYSTEM.micros();
        for (int attempt = 0; attempt < SEARCH_ATTEMPTS; attempt++) {
            JsonElement result = call(new Request("search").with("query", query.terms), Reason.REFUSED, beganMicros);
            Answer answer = Json.GSON.fromJson(result, Answer.class);
            if (microsLeft(result) > 0) {
                return answer;
            }
        }
        throw new KestrelException(Reason.REFUSED, "each answer was too old once it was read: ask for fewer hosts");
    }

    /**
     * Is like {@link #search}, but visits each host as it arrives, and returns an answer without hosts. Each report
     * is at most 5 s old when it is visited, so a slow visit makes the answer incomplete.
     */
    public Answer scan(Query query, Consumer<Answer.Host> visit) {
        boolean skipped = false;
        JsonObject message;
        try (var connection = new Connection(socket)) {
            message = connection.ask(new Request("scan").with("query", query.terms), Reason.REFUSED);
            for (; message.has("item"); message = connection.answer()) {
                Answer.Host host = Json.GSON.fromJson(message.get("item"), Answer.Host.class);
                long leftMicros = microsLeft(message.get("item"));
                if (leftMicros > 0) {
                    long ageMs = host.ageMs() - leftMicros / 1000;
                    visit.accept(new Answer.Host(host.id(), host.site(), ageMs, host.attrs(), host.labels()));
                } else {
                    skipped = true;
                }
            }
        }
        Answer answer = Json.GSON.fromJson(message.get("result"), Answer.class);
        return skipped || microsLeft(message.get("result")) <= 0 ? answer.cutShort() : answer;
    }

    private static long microsLeft(JsonElement perishable) {
        return perishable.getAsJsonObject().get("until_us").getAsLong() - Clock.SYSTEM.micros();
    }

    private JsonElement call(Request request, Reason unanswered) {
        return call(request, unanswered, Clock.SYSTEM.micros());
    }

    private JsonElement call(Request request, Reason unanswered, long beganMicros) {
        try (var connection = new Connection(socket, beganMicros)) {
            return connection.ask(request, unanswered).get("result");
        }
    }

    private static <T> Stream<T> items(Connection connection, JsonObject first, Class<T> type) {
        return Stream.iterate(first, answer -> hasItem(connection, answer), previous -> connection.answer())
                .map(answer -> Json.GSON.fromJson(answer.get("item"), type))
                .onClose(connection::close);
    }

    private static boolean hasItem(Connection connection, JsonObject answer) {
        if (!answer.has("item")) {
            connection.close();
        }
        return answer.has("item");
    }
}
