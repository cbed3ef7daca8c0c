// Reading the validator's API. Paths are relative, so the page also works under a proxy's prefix.

const PATIENCE_MS = 4000;

/** An error that the validator itself gave. */
export class Problem extends Error {}

async function open(path, signal) {
  const reply = await fetch(path, { signal, cache: "no-store" });
  if (reply.ok) return reply;
  const { title, detail, code } = await reply.json();
  throw Object.assign(new Problem(`${title}: ${detail}.`), { code });
}

export async function get(path) {
  return (await open(path, AbortSignal.timeout(PATIENCE_MS))).json();
}

/** Yields each line of a stream. */
export async function* lines(path, signal) {
  const reader = (await open(path, signal)).body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  try {
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      const whole = (rest + chunk.value).split("\n");
      rest = whole.pop();
      yield* whole.filter(Boolean).map((line) => JSON.parse(line));
    }
  } finally {
    reader.cancel().catch(() => {});
  }
}

/** The final blocks from height `from` to `to`, without their transfers. */
export async function* proofs(from, to) {
  for await (const { proof } of lines(`v1/blocks?from=${from}&transfers=false`, AbortSignal.timeout(PATIENCE_MS))) {
    yield proof;
    if (proof.header.height >= to) return;
  }
}
