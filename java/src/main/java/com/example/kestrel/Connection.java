package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import com.google.gson.stream.JsonReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A socket on which the sidecar has said hello. One thread may read while another writes. */
final class Connection implements AutoCloseable {
    private static final int PROTOCOL = 1;
    private static final long GREETING_MILLIS = 4_000;
    /** The sidecar has so long to say that a call has timed out. */
    private static final long SLACK_MILLIS = 500;

    private final SocketChannel channel;
    private final JsonReader messages;
    private final long beganMicros;
    private final boolean revised;
    private long timeoutMillis = GREETING_MILLIS;

    Connection(Path socket) {
        this(socket, Clock.SYSTEM.micros());
    }

    /** Is for a call that began earlier. */
    Connection(Path socket, long beganMicros) {
        this.beganMicros = beganMicros;
        try {
            channel = connect(socket);
        } catch (IOException e) {
            throw new KestrelException(Reason.REFUSED, "cannot reach the sidecar at " + socket + ": " + e, e);
        }
        messages = new JsonReader(new InputStreamReader(new Input(), StandardCharsets.UTF_8));
        messages.setLenient(true);
        JsonObject hello = answer();
        if (!new JsonPrimitive(PROTOCOL).equals(hello.get("protocol"))) {
            close();
            throw new KestrelException(Reason.REFUSED, socket + " does not speak protocol " + PROTOCOL + ": " + hello);
        }
        timeoutMillis = hello.get("timeout_ms").getAsLong() + SLACK_MILLIS;
        revised = hello.has("revision");
    }

    /** Fails if a paused sidecar's backlog is full, where a blocking connect would wait without a limit. */
    private static SocketChannel connect(Path socket) throws IOException {
        SocketChannel opened = SocketChannel.open(StandardProtocolFamily.UNIX);
        try {
            opened.configureBlocking(false);
            opened.connect(UnixDomainSocketAddress.of(socket));
            opened.configureBlocking(true);
            opened.finishConnect();
            return opened;
        } catch (Throwable e) {
            opened.close();
            throw e;
        }
    }

    long timeoutMillis() {
        return timeoutMillis;
    }

    /** Says whether the sidecar has the protocol's first revision. */
    boolean revised() {
        return revised;
    }

    /**
     * Makes the connection's first call, whose time runs from before the greeting, and returns its first answer. Any
     * failure closes the connection.
     */
    JsonObject ask(Request request, Reason unanswered) {
        long nowMicros = Clock.SYSTEM.micros();
        long leftMillis = timeoutMillis - (nowMicros - beganMicros) / 1000;
        return exchange(request.numbered(1).with("clock_us", nowMicros), unanswered, leftMillis);
    }

    /** Makes a further call that changes nothing, once the last has been answered. */
    JsonObject askAgain(Request request) {
        return exchange(request.numbered(1), Reason.REFUSED, timeoutMillis);
    }

    /** Returns the next answer of a call that changes nothing. */
    JsonObject answer() {
        return exchange(null, Reason.REFUSED, timeoutMillis);
    }

    void waitWithoutLimit() {
        timeoutMillis = Long.MAX_VALUE;
    }

    private JsonObject exchange(Request request, Reason unanswered, long leftMillis) {
        var failed = new CompletableFuture<Boolean>().completeOnTimeout(true, leftMillis, TimeUnit.MILLISECONDS);
        failed.thenAccept(hasFailed -> {
            if (hasFailed) {
                close();
            }
        });
        try {
            if (request != null) {
                write(request.line());
            }
            JsonObject answer = read();
            if (answer.has("error")) {
                throw Json.failure(answer);
            }
            failed.complete(false);
            return answer;
        } catch (IOException e) {
            throw new KestrelException(unanswered, "the sidecar did not answer: " + e, e);
        } finally {
            failed.complete(true);
        }
    }

    JsonObject read() throws IOException {
        try {
            if (JsonParser.parseReader(messages) instanceof JsonObject message) {
                return message;
            }
            throw new EOFException("the sidecar has gone");
        } catch (JsonParseException | IllegalStateException e) {
            throw new IOException("the connection has ended", e);
        }
    }

    void write(byte[] lines) throws IOException {
        ByteBuffer rest = ByteBuffer.wrap(lines);
        while (rest.hasRemaining()) {
            channel.write(rest);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            // The descriptor is released all the same.
        }
    }

    /** Java 17's own stream over a channel holds a lock while it waits. */
    private final class Input extends InputStream {
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            return channel.read(ByteBuffer.wrap(into, offset, length));
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }
    }
}
