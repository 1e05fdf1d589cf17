// Names come from the topology, so they reach the document only as text nodes and attributes.

export const byId = (id) => document.getElementById(id);

export function element(tag, attributes, ...children) {
  const e = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) e.setAttribute(name, value);
  e.append(...children);
  return e;
}

// fill gives an element these children, and touches only what differs. Replacing them would clear the
// reader's selection and focus at every refresh.
export function fill(id, ...children) {
  const focused = document.activeElement;
  patch(byId(id), element("div", {}, ...children));
  if (document.activeElement !== focused) focused.focus({ preventScroll: true }); // a row loses it when it moves up
}

const keyOf = (node) => node.dataset?.key ?? "";

function patch(old, next) {
  const wanted = [...next.childNodes];
  const keys = new Set(wanted.map(keyOf));
  for (const have of [...old.childNodes]) if (!keys.has(keyOf(have))) have.remove();
  wanted.forEach((want, i) => {
    let have = old.childNodes[i];
    if (have && keyOf(have) !== keyOf(want)) {
      have = old.insertBefore([...old.childNodes].slice(i).find((node) => keyOf(node) === keyOf(want)) ?? want, have);
    }
    if (!have) old.append(want);
    else if (have.isEqualNode(want)) return;
    else if (have.nodeName !== want.nodeName || have.nodeType === Node.TEXT_NODE) have.replaceWith(want);
    else {
      copyAttributes(want, have);
      patch(have, want);
    }
  });
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
}

function copyAttributes(from, to) {
  for (const name of to.getAttributeNames()) if (!from.hasAttribute(name)) to.removeAttribute(name);
  for (const { name, value } of from.attributes) {
    if (name === "style") to.style.cssText = value; // the page's policy forbids setting it as an attribute
    else to.setAttribute(name, value);
  }
}
