package com.example.kestrel;

import com.google.gson.annotations.SerializedName;

/**
 * One step in the history of a home. A later watch resumes after its revision.
 *
 * @param expired null, unless this is a delete that the record's {@link Expiry} has caused
 */
public record Change(Kind kind, long revision, @SerializedName("record") Entry entry, Idle expired) {
    /** Makes one that no expiry has caused. */
    public Change(Kind kind, long revision, Entry entry) {
        this(kind, revision, entry, null);
    }

    /** The part of its expiry that a record has reached. */
    public enum Idle {
        @SerializedName("unowned") UNOWNED,
        @SerializedName("unwritten") UNWRITTEN
    }

    /** What happened to the record. A change of owner carries no value. */
    public enum Kind {
        @SerializedName("put") PUT,
        @SerializedName("delete") DELETE,
        @SerializedName("owner") OWNER
    }
}
