package com.example.kestrel;

import java.util.List;

/** Where a key's home is stored. */
public record Location(String cell, String leader, List<String> voters) {}
