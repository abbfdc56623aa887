// The part of a plugin that talks to `mews run`. See plugin.go for the other end.

import { execFile, spawnSync } from "node:child_process";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import path from "node:path";

export const launch = JSON.parse(readFileSync(new URL("launch.json", import.meta.url), "utf8"));

// run resolves to the JSON that a program prints, or to undefined if it fails or is killed.
export function run([program, ...args], input) {
  return new Promise((resolve) => {
    const child = execFile(program, args, { cwd: "/", maxBuffer: Infinity }, (error, output) => {
      try {
        resolve(error ? undefined : JSON.parse(output));
      } catch {
        resolve(undefined);
      }
    });
    child.stdin.on("error", () => {}).end(JSON.stringify(input));
  });
}

// setFinished says whether the model has finished by itself. Nothing lands at an exit unless it has.
export function setFinished(finished) {
  const file = new URL("finished", import.meta.url);
  finished ? writeFileSync(file, "") : rmSync(file, { force: true });
}

// bounded is undefined for an output that no harness would pass on whole.
export const bounded = (output) => (output.length < 1 << 18 ? output : undefined);

const marks = new Set(); // those that have been found in the results of calls
const unheard = new Set(); // notices that mews has sent
const heard = new Set(); // those that the model has since answered, until mews has been told so

// tell sends an event, and resolves to the reply. A hook that dies has said nothing, and the agent goes on.
export async function tell(kind, details) {
  const evidence = [...heard];
  const reply = await run(launch.hook, { kind, ...details, heard: evidence });
  if (!reply) return {};
  for (const text of evidence) heard.delete(text);
  for (const { text } of reply.notices ?? []) unheard.add(text);
  return reply;
}

// tellNow holds the whole harness up until mews has the event, so that the user cannot leave first.
export function tellNow(kind, details) {
  spawnSync(launch.hook[0], launch.hook.slice(1), { cwd: "/", input: JSON.stringify({ kind, ...details }) });
}

// answered is called when the model starts to answer a request of the main conversation, with the texts and the results that were in it.
export async function answered(texts, results) {
  for (const result of results) { // "mews cat" and the like print notices too
    for (const [mark] of result.matchAll(/\[mews \w+\]/g)) {
      if (!marks.has(mark)) heard.add(result);
      marks.add(mark);
    }
  }
  for (const notice of unheard) {
    if (texts.some((text) => text?.includes(notice))) {
      unheard.delete(notice);
      heard.add(notice);
    }
  }
  if (heard.size > 0) await tell("answer");
}

// describe names a tool call for the model and for `mews reads`. To make a call again stands in for
// a diff, so two have the same name and directory only if they show the model the same things.
export function describe(tool, args = {}) {
  if (/^(bash|run_shell_command)$/.test(tool)) {
    return { command: String(args.command), dir: path.resolve(launch.dir, String(args.workdir ?? args.dir_path ?? "")) };
  }
  const file = args.filePath ?? args.file_path;
  const isWhole = file && (!/^read/.test(tool) || Object.keys(args).length === 1);
  const relative = (text) => String(text).replaceAll(launch.dir + "/", "");
  if (isWhole) return { command: tool, file: relative(file) };
  return { command: relative(`${tool} ${JSON.stringify(Object.fromEntries(Object.entries(args).sort()))}`) };
}
