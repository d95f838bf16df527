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
    private long timeoutMillis = GREETING_MILLIS;

    Connection(Path socket) {
        try {
            channel = SocketChannel.open(UnixDomainSocketAddress.of(socket));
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
    }

    /** Makes the connection's first call, and returns its first answer. Any failure closes the connection. */
    JsonObject ask(Request request, Reason unanswered) {
        return exchange(request.numbered(1).with("clock_us", Clock.SYSTEM.micros()), unanswered);
    }

    /** Returns the next answer of a call that changes nothing. */
    JsonObject answer() {
        return exchange(null, Reason.REFUSED);
    }

    void waitWithoutLimit() {
        timeoutMillis = Long.MAX_VALUE;
    }

    private JsonObject exchange(Request request, Reason unanswered) {
        var failed = new CompletableFuture<Boolean>().completeOnTimeout(true, timeoutMillis, TimeUnit.MILLISECONDS);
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
