// Ed25519 and SHA-256 by the runtime's own library, where it has one that answers at once. It signs six times
// as quickly. A browser has none, and nothing is imported, so no bundler looks for it.

import { base64urlnopad } from "@scure/base";
import { attempt } from "./errors.js";

const library = globalThis.process?.getBuiltinModule?.("node:crypto");

const jwk = (key: Uint8Array) => ({ kty: "OKP", crv: "Ed25519", x: base64urlnopad.encode(key) });

/** In hex. */
export const nativeSha256 = (bytes: Uint8Array): string | undefined => library?.hash?.("sha256", bytes);

/** Signs as RFC 8032 says, for the `seed` of this public `key`. */
export function nativeSigner(seed: Uint8Array, key: Uint8Array): ((message: Uint8Array) => Uint8Array) | undefined {
  const secret = attempt(() =>
    library?.createPrivateKey({ format: "jwk", key: { ...jwk(key), d: base64urlnopad.encode(seed) } }),
  );
  return secret && ((message) => library.sign(null, message, secret));
}

/** It is stricter than ZIP-215, so what it passes is valid, and a no says nothing. */
export const passesNatively = (signature: Uint8Array, message: Uint8Array, key: Uint8Array): boolean =>
  attempt(() => library?.verify(null, message, { format: "jwk", key: jwk(key) }, signature)) ?? false;
