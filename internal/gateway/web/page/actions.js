// What all of the page's actions share.

import { noAnswer } from "./api.js";
import { el, sentence, show } from "./show.js";

// act does some work, and tells in the element with that id what came of it. The work returns that, or throws.
export async function act(id, button, work) {
  // A button that is disabled or replaced loses the focus, so its row takes that.
  if (button === document.activeElement) button.closest("li[tabindex]")?.focus({ preventScroll: true });
  button.disabled = true;
  show(id, el("p.quiet", "Working…"));
  try {
    show(id, await work());
  } catch (error) {
    // This stays after the node has come back, so it speaks of the past.
    const why = error.message === noAnswer ? "that failed, since the node did not answer" : error.message;
    show(id, el("p.alarm", sentence(why), error.hint && ` ${sentence(error.hint)}`));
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
}

// onPress does the same for the buttons that have the attribute data-NAME, whenever they are made.
// The second click of a double-click does nothing, since another button may have come under the pointer by then.
export function onPress(name, id, work) {
  document.addEventListener("click", ({ target, detail }) => {
    if (name in target.dataset && detail < 2) act(id, target, () => work(target.dataset[name]));
  });
}

export const actionButton = (name, value, label) => el("button.action", { type: "button", [`data-${name}`]: value }, label);
