package com.example.kestrel;

import com.google.gson.annotations.SerializedName;

/** One step in the history of a home. A later watch resumes after its revision. */
public record Change(Kind kind, long revision, @SerializedName("record") Entry entry) {
    /** What happened to the record. A change of owner carries no value. */
    public enum Kind {
        @SerializedName("put") PUT,
        @SerializedName("delete") DELETE,
        @SerializedName("owner") OWNER
    }
}
