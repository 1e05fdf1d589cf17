// A caller's token and CA.

import { readFileSync, statSync } from "node:fs";
import { resolve } from "node:path";

export interface Credential {
  token?: string;
  /** The cluster's CA, as PEM. Without it the system's are trusted. */
  ca?: string;
}

/** Takes a token as an editor or a shell may have saved it. */
export function checked({ token, ca }: Credential): Credential {
  token = token?.trim();
  if (!/^[!-~]*$/.test(token ?? "")) throw new TypeError("the token is not one word of ASCII; a token file holds only the token");
  return { token, ca: ca || undefined };
}

function read(file: string): Credential {
  const text = new TextDecoder().decode(readFileSync(file));
  let fields: Credential;
  try {
    fields = JSON.parse(text) as Credential;
  } catch {
    throw new TypeError(`${file} is not a credential file in JSON`); // The parser's own error would quote the token.
  }
  return checked(fields);
}

/** A pipe has none, since it can be read only once. */
function versionOf(file: string): string {
  const state = statSync(file);
  return state.isFile() ? `${state.ino} ${state.size} ${state.ctimeMs}` : "";
}

/** Returns what a file such as client.json holds at each moment, since an operator may replace it while the program runs. */
export function follow(path: string): () => Credential {
  const file = resolve(path);
  let last = { version: versionOf(file), credential: read(file) };
  return () => {
    try {
      const version = versionOf(file);
      if (version !== last.version) last = { version, credential: read(file) };
    } catch {
      // It is missing or half written.
    }
    return last.credential;
  };
}
