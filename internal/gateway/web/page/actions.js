// What all of the page's actions share.

import { noAnswer } from "./api.js";
import { el, hasJustMoved, sentence, show } from "./show.js";

// A message either tells of the past, or is kept true. These are the latter, by the id of their element.
const followed = new Map();

// following makes a message that update is asked about after each status. That returns what to say now, or nothing
// to take the message away for good.
export const following = (content, update) => ({ content, update });

export function say(id, message) {
  followed.delete(id);
  if (message?.update) followed.set(id, { ...message, since: performance.now() });
  show(id, message?.update ? message.content : message);
}

// reviewMessages takes a status, and when it was asked for.
export const reviewMessages = (status, asked) =>
  Promise.all([...followed].filter(([, message]) => message.since < asked).map(async ([id, message]) => {
    const content = await message.update(status);
    if (followed.get(id) !== message) return;
    if (content) show(id, content);
    else say(id);
  }));

// A failure stays after the node has come back, so it speaks of the past.
export function failure(error) {
  const why = error.message === noAnswer ? "that failed, since the node did not answer" : error.message;
  return el("p.alarm.failure", sentence(why), error.hint && ` ${sentence(error.hint)}`);
}

// act does some work, and tells in the element with that id what came of it. The work returns that, or throws.
export async function act(id, button, work) {
  // A button that is disabled or replaced loses the focus, so its row takes that.
  if (button === document.activeElement) button.closest("li[tabindex]")?.focus({ preventScroll: true });
  button.disabled = true;
  say(id, el("p.quiet", "Working…"));
  try {
    say(id, await work());
  } catch (error) {
    say(id, failure(error));
  }
  button.disabled = false;
  document.dispatchEvent(new Event("changed"));
}

// onSubmit has the form with that id do some work with its fields. It tells in the element whose id adds "-said".
export function onSubmit(id, work) {
  const form = document.getElementById(id);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    act(`${id}-said`, event.submitter, () => work(form.elements, event.submitter));
  });
  // A refusal was of what the form had then.
  form.addEventListener("input", () => document.querySelector(`#${id}-said > .failure`) && say(`${id}-said`));
}

// onPress does the same for the buttons that have the attribute data-NAME, whenever they are made. A click does nothing
// if it may have been meant for another button: the second of a double-click, or one just after the page has moved.
export function onPress(name, id, work) {
  document.addEventListener("click", ({ target, detail }) => {
    const isMeant = detail === 0 || (detail === 1 && !hasJustMoved());
    if (name in target.dataset && isMeant) act(id, target, () => work(target.dataset[name]));
  });
}

export const actionButton = (name, value, label) => el("button.action", { type: "button", [`data-${name}`]: value }, label);
