// The furthest that this browser has seen each of the node's histories come. It shows the node that
// it has gone back, even if all other nodes that knew have gone back too.

const HEADER = "Nearjoin-Receipt";
const STORED = "nearjoin-receipts";

/** @returns {Record<string, string>} `SCOPE=RANK.TEXT` by scope. */
function kept() {
  return JSON.parse(localStorage.getItem(STORED) ?? "{}");
}

/** @returns {Record<string, string>} The header for a call, if there is any. */
export function presentedReceipts() {
  const all = Object.values(kept()).join(",");
  return all ? { [HEADER]: all } : {};
}

/** @param {Response} response */
export function keepReceipts(response) {
  for (const receipt of response.headers.get(HEADER)?.split(",") ?? []) {
    const all = kept();
    const [scope = ""] = receipt.split("=");
    const [ranked = ""] = receipt.split(".");
    // Ranks have one length, so only a higher one sorts after all of the kept text.
    if (ranked > (all[scope] ?? "")) {
      localStorage.setItem(STORED, JSON.stringify({ ...all, [scope]: receipt }));
    }
  }
}
