# Half of the work lands while Claude Code waits for its wake-up

- **Class:** wrong answer
- **Status:** fixed
- **Found by:** a tester of the clients
- **Test:** `TestNothingLandsWhileClaudeWaitsForItsOwnWakeup` in `cmd/mews`
- **Format or protocol:** unchanged

**How it showed.** A model made half of a change, called `ScheduleWakeup` and ended its turn. That half was committed at once, and the rest a minute later.

**Cause.** A stop was the end of the task unless something was running in the background. It lists wake-ups in another field.

**Fix.** A stop with such a wake-up pending is not the end. That leaves out a wake-up within the user's `/loop`, and a job from `CronCreate`: to wait for those would keep finished work from landing for as long as they last.
The tool's answer says that it is outside a loop. Its answer inside one was not observed.

**Cost.** If the session ends before the wake-up, the work is kept and does not land.
