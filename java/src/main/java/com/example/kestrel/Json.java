package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonObject;
import com.google.gson.TypeAdapter;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;

/** How the protocol spells Java's values. */
final class Json {
    static final Gson GSON = new GsonBuilder()
            .disableHtmlEscaping()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .registerTypeAdapter(byte[].class, new Bytes().nullSafe())
            .create();

    private Json() {}

    static <E extends Enum<E>> Optional<E> constant(E[] constants, String name) {
        return Arrays.stream(constants).filter(each -> each.name().equalsIgnoreCase(name)).findFirst();
    }

    /** Returns the error of an answer that has one. */
    static KestrelException failure(JsonObject answer) {
        Reason reason = constant(Reason.values(), answer.get("error").getAsString()).orElse(Reason.UNKNOWN);
        return new KestrelException(reason, answer.get("message").getAsString());
    }

    private static final class Bytes extends TypeAdapter<byte[]> {
        @Override
        public void write(JsonWriter out, byte[] value) throws IOException {
            out.value(Base64.getEncoder().encodeToString(value));
        }

        @Override
        public byte[] read(JsonReader in) throws IOException {
            return Base64.getDecoder().decode(in.nextString());
        }
    }
}
