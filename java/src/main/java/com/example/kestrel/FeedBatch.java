package com.example.kestrel;

import com.google.gson.annotations.SerializedName;
import java.util.List;
import java.util.Map;

/**
 * One step of a feed. Its changes belong together, and are to be applied in order.
 *
 * @param behind in a status, how many homes are not known to be current
 * @param unreachable in a status, the first 100 of them that cannot be read now
 * @param relabelled in a progress, records whose pool or bundle alone has changed, without their values
 */
public record FeedBatch(
        Kind kind, String home, String position, List<Change> changes, int behind, List<String> unreachable,
        List<Entry> relabelled) {
    /** Makes one without relabelled records. */
    public FeedBatch(
            Kind kind, String home, String position, List<Change> changes, int behind, List<String> unreachable) {
        this(kind, home, position, changes, behind, unreachable, List.of());
    }

    /** What a batch is. */
    public enum Kind {
        /** Part of a home's snapshot. */
        @SerializedName("snapshot") SNAPSHOT,
        /** The last part. After it and after each later batch, the consumer has the home as of one moment. */
        @SerializedName("synced") SYNCED,
        /** All that one write, batch or creation did under the prefix, or one change of owner. */
        @SerializedName("changes") CHANGES,
        /** Only the position has moved. */
        @SerializedName("progress") PROGRESS,
        /** Of no home. One comes first, or from now after the homes' SYNCED, and another whenever it would differ. */
        @SerializedName("status") STATUS
    }

    /** Moves a cursor past this batch. */
    public void advance(Map<String, String> cursor) {
        if (!home.isEmpty()) {
            cursor.put(home, position);
        }
    }
}
