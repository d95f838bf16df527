package com.example.kestrel;

import java.util.Map;

/** The whole state of one host. Unless it is the host's last, another must follow each second. */
public record Report(String id, Map<String, Double> attrs, Map<String, String> labels, boolean last) {
    /** Makes a report without labels, which is not the last. */
    public Report(String id, Map<String, Double> attrs) {
        this(id, attrs, Map.of(), false);
    }
}
