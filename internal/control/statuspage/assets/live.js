// @ts-check
// Replaces the live part of the page every two seconds while it is visible.
"use strict";

const PERIOD_MS = 2000;
const TIMEOUT_MS = 8000;

/** @returns {Promise<void>} */
async function refresh() {
  const live = /** @type {HTMLElement} */ (document.getElementById("live"));
  const stale = /** @type {HTMLElement} */ (document.getElementById("stale"));
  const region = new URLSearchParams(location.search).get("region") ?? "";
  try {
    const response = await fetch(`live?${new URLSearchParams({ region })}`, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    const html = await response.text();
    stale.hidden = response.ok;
    // Replacing the page would take the reader's selection or keyboard focus away.
    const busy = live.querySelector(":focus-visible") || (getSelection()?.toString() && live.contains(getSelection()?.anchorNode ?? null));
    if (response.ok && !busy) {
      const scrolled = [...live.querySelectorAll(".scroll, ol")].map((box) => [box.scrollLeft, box.scrollTop]);
      live.innerHTML = html;
      live.querySelectorAll(".scroll, ol").forEach((box, i) => box.scrollTo(scrolled[i]?.[0] ?? 0, scrolled[i]?.[1] ?? 0));
    }
  } catch {
    stale.hidden = false;
  }
}

/** @returns {Promise<void>} */
async function keepCurrent() {
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, PERIOD_MS));
    if (!document.hidden) {
      await refresh();
    }
  }
}

keepCurrent();
