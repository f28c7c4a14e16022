// Every URL is relative to the explorer's root, which a reverse proxy may put under a path prefix.
import type { MessageQuery } from "./types";

/** The root's path, with a final slash. The script is at assets/app.js below it. */
export const ROOT_PATH = new URL("..", import.meta.url).pathname;

/** Returns the URL of `path`, which has no leading slash, with those `parameters` that are not empty. */
export function buildUrl(path: string, parameters: Record<string, string | undefined> = {}): string {
  const query = new URLSearchParams();
  for (const [name, value] of Object.entries(parameters)) if (value) query.set(name, value);
  return ROOT_PATH + path + (query.size > 0 ? `?${query.toString()}` : "");
}

export function getLedgerUrl(name: string): string {
  return buildUrl(`ledger/${encodeURIComponent(name)}`);
}

export function getMessageUrl(id: string, digest?: string): string {
  return buildUrl(`message/${id.split("/").map(encodeURIComponent).join("/")}`, { digest });
}

export function getMessagesUrl({ failed, ...filter }: MessageQuery): string {
  const parameters = Object.entries(filter).map(([name, value]): [string, string] => [name, String(value)]);
  return buildUrl(failed ? "failed" : "messages", Object.fromEntries(parameters));
}
