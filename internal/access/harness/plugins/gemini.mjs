// The plugin for Gemini CLI, which Node loads before the CLI. It wraps a few methods of the classes that
// the CLI's core exports. See gemini.go for why it is not a hook in the settings.

import { AsyncLocalStorage } from "node:async_hooks";
import { randomUUID } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { pathToFileURL } from "node:url";
import { isMainThread } from "node:worker_threads";
import { narrowGlobs, withMatches } from "./gemini-glob.mjs";
import { answered, bounded, describe, launch, setFinished, tell, tellNow } from "./mews.mjs";

const running = new AsyncLocalStorage(); // the ID of the tool call that this code is part of
const noLinks = new AsyncLocalStorage(); // set where each path is known to be no symbolic link

// around replaces a method with one that is given the original, bound, as its first argument.
function around({ prototype }, name, wrapper) {
  const method = prototype[name];
  if (!method) throw new Error(`${name} is gone`);
  prototype[name] = function (...args) {
    return wrapper.call(this, method.bind(this), ...args);
  };
}

// followTurns adds news to each message of the main conversation, and commits when the model is done.
// A subagent has no GeminiClient, and so gets no news.
function followTurns(core) {
  let known; // the last conversation that has had a turn
  let keptGoing = false; // The next message is itself the news.
  let rewound = false; // since the last turn
  const sessionOf = (client) => client.getChatRecordingService()?.sessionId ?? client.config.getSessionId();
  let ownPast = false; // The next history is an earlier state of this one, and not a saved one.
  around(core.ChatRecordingService, "rewindToAsync", (rewindTo, id) => {
    ownPast = true;
    return rewindTo(id);
  });
  around(core.GeminiClient, "setHistory", function (setHistory, history) {
    const remembers = history.some((turn) => isAnswer(turn.content ?? turn));
    if (remembers && (!ownPast || losesTrack(this.getHistory(), history))) {
      rewound = true;
      tellNow("rewind", { session: sessionOf(this), resumed: this.getHistory().some(isAnswer) });
    }
    ownPast = false;
    return setHistory(history);
  });
  around(core.GeminiClient, "processTurn", async function* (processTurn, request, ...rest) {
    setFinished(false);
    const session = sessionOf(this);
    const resumed = session !== known && this.getHistory().some(isAnswer);
    const { notices = [] } = keptGoing ? {} : await tell("turn", { session, resumed, rewound, results: resultsOf([request].flat()) });
    [known, rewound, ownPast] = [session, false, false];
    keptGoing = false;
    return yield* processTurn(notices.length > 0 ? [request, parts(notices)].flat() : request, ...rest);
  });

  let depth = 0; // The CLI calls this again from inside, as when a hook of the user's keeps the model going.
  around(core.GeminiClient, "sendMessageStream", async function* (send, request, signal, prompt, ...rest) {
    depth++;
    try {
      let turn = yield* send(request, signal, prompt, ...rest);
      while (depth === 1 && turn.finishReason === "STOP" && turn.pendingToolCalls.length === 0 && !signal.aborted) {
        setFinished(true);
        const { notices } = await tell("stop");
        if (!notices) break;
        setFinished(false);
        keptGoing = true;
        turn = yield* send(parts(notices), signal, prompt);
      }
      return turn;
    } finally {
      depth--;
    }
  });

  // This is the request as it leaves, after compression and after the user's hooks.
  around(core.LoggingContentGenerator, "generateContentStream", async (generate, request, prompt, role) => {
    const stream = await generate(request, prompt, role);
    if (role !== core.LlmRole.MAIN) return stream;
    const texts = request.contents.flatMap((content) => content.parts?.map((part) => part.text) ?? []);
    const results = resultsOf(request.contents.flatMap((content) => content.parts ?? []));
    return (async function* () {
      for await (const chunk of stream) {
        if (chunk.candidates?.[0]?.content?.parts?.length) await answered(texts.splice(0), results.splice(0));
        yield chunk;
      }
    })();
  });
}

const isAnswer = ({ role }) => role === "model";

// losesTrack reports whether a history that replaces another lacks its last notice, or goes back behind a summary, which may hide one.
function losesTrack(before, after) {
  const partsOf = (history) => history.flatMap((turn) => (turn.content ?? turn).parts ?? []);
  const calls = (history) => partsOf(history).flatMap(({ functionCall: call }) => (call ? [JSON.stringify(call.args)] : []));
  const made = new Set(calls(before));
  const mark = JSON.stringify(before).match(/\[mews \w+\]/g)?.at(-1);
  return (mark && !JSON.stringify(after).includes(mark)) || calls(after).some((call) => !made.has(call));
}

const resultsOf = (parts) => parts.flatMap((part) => Object.values(part?.functionResponse?.response ?? {})).filter((text) => typeof text === "string");

// outputOf is undefined for a call that has failed, and empty for an image.
function outputOf({ error, llmContent: text }, args) {
  if (error) return;
  // A read that ends at the line that was asked for is called truncated too.
  const [, last, lines] = /Showing lines \d+-(\d+) of .*?--- FILE CONTENT \(truncated\) ---(.*)/s.exec(text) ?? [];
  if (last && Number(last) === args.end_line) return bounded(lines);
  return typeof text !== "string" ? "" : /^(Exit Code|Signal): /m.test(text) ? undefined : bounded(text);
}

const parts = (notices) => notices.map(({ text }) => ({ text }));

// followCalls reports the start and the end of each tool call, however it ends.
function followCalls(core) {
  around(core.BaseDeclarativeTool, "build", function (build, args) {
    const invocation = noLinks.run(false, build, args);
    const execute = invocation.execute.bind(invocation);
    invocation.execute = async (...options) => {
      const id = randomUUID();
      const { denied } = await tell("start", { id, session: running.getStore(), ...describe(this.name, args) });
      if (denied) throw new Error(denied);
      let result;
      try {
        return (result = await running.run(id, () => narrowed(this.name, invocation, () => execute(...options))));
      } finally {
        await tell("finish", { id, output: result && outputOf(result, args) });
      }
    };
    return invocation;
  });
}

function narrowed(tool, { config, params }, execute) {
  if (launch.strict) return execute();
  // ripgrep follows no links, and a subagent starts with a listing.
  if (tool !== "glob") return noLinks.run(tool === "grep_search" || tool === "invoke_agent", execute);
  const dirs = params.dir_path ? [path.resolve(config.getTargetDir(), params.dir_path)] : config.getWorkspaceContext().getDirectories();
  return noLinks.run(false, withMatches, dirs, params.pattern, execute);
}

// skipNeedlessStats stops the CLI from asking whether a path is a link where a listing or a search has
// just said that it is not. The answer holds the file's size and time, so any edit of it would be a conflict.
function skipNeedlessStats(core) {
  around(core.GeminiClient, "startChat", (start, ...args) => noLinks.run(true, start, ...args));
  for (const name of ["shouldIgnoreFile", "filterFiles"]) {
    around(core.FileDiscoveryService, name, (filter, paths, options) =>
      filter(paths, noLinks.getStore() ? { ...options, isSymbolicLink: false } : options),
    );
  }
}

// findCore returns the module that holds the CLI's core, if this process is the CLI at work.
// It may instead be a wrapper such as npx, or the CLI's launcher, which only starts it again with more memory.
function findCore() {
  if (!isMainThread || !(process.env.GEMINI_CLI_NO_RELAUNCH || process.env.SANDBOX)) return;
  const entry = process.argv[1] && fs.existsSync(process.argv[1]) && fs.realpathSync(process.argv[1]);
  if (!entry || !entry.endsWith("/gemini.js")) return;
  const [, bundled] = /import\("(\.\/dist-\w+\.js)"\)/.exec(fs.readFileSync(entry, "utf8")) ?? [];
  if (!bundled) throw new Error("its core was not found");
  return new URL(bundled, pathToFileURL(entry));
}

try {
  const url = findCore();
  if (url) {
    // The programs that the model runs are to get the user's own options.
    process.env.NODE_OPTIONS = process.env.NODE_OPTIONS.replace(launch.own, "").trim();
    if (!process.env.NODE_OPTIONS) delete process.env.NODE_OPTIONS;
    if (!launch.strict) narrowGlobs();
    const core = await import(url);
    followCalls(core);
    followTurns(core);
    if (!launch.strict) skipNeedlessStats(core);
  }
} catch (error) {
  console.error(`mews: cannot follow this version of Gemini CLI (${error.message}), so nothing will land; install a tested one`);
}
