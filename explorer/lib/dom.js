// Pages describe what they want as plain objects, and `patch` changes only what differs. So focus,
// selection and transitions survive every refresh.
//
// Strings only ever become text nodes and attribute values. Nothing here parses markup, and the
// content security policy forbids anything else to, so no name that a user chooses can become code.

const SVG = 'http://www.w3.org/2000/svg';
const drawn = new WeakMap();

/** Describes an element. `h('p.note', { title }, 'text')` has a class, an attribute and a child. */
export function h(selector, attributes, ...children) {
  const [tag, ...classes] = selector.split('.');
  const className = [...classes, attributes.class].filter(Boolean).join(' ');
  return { tag, attributes: { ...attributes, class: className || null }, children };
}

/** Makes `parent` hold `children`: descriptions, text, lists of them, or null or false for nothing. */
export function patch(parent, children) {
  let node = parent.firstChild;
  for (const child of children.flat(Infinity)) {
    if (child === null || child === undefined || child === false) continue;
    if (node?.localName !== child.tag || !node) {
      const fresh = create(parent, child);
      if (node) node.replaceWith(fresh);
      else parent.append(fresh);
      node = fresh;
    }
    if (child.tag) update(node, child);
    else if (node.data !== String(child)) node.data = child;
    node = node.nextSibling;
  }
  while (node) {
    const stale = node;
    node = node.nextSibling;
    stale.remove();
  }
}

function create(parent, { tag }) {
  if (!tag) return document.createTextNode('');
  return document.createElementNS(tag === 'svg' ? SVG : parent.namespaceURI, tag);
}

function update(element, { attributes, children }) {
  const before = drawn.get(element) ?? {};
  for (const name of Object.keys({ ...before, ...attributes })) {
    if (before[name] !== attributes[name]) set(element, name, attributes[name]);
  }
  drawn.set(element, attributes);
  patch(element, children);
}

/** Names like `onclick` are handlers, and names like `--width` are for the style sheets. */
function set(element, name, value) {
  const isAbsent = value === null || value === undefined || value === false;
  if (name.startsWith('on')) element[name] = value;
  else if (name.startsWith('--')) element.style.setProperty(name, isAbsent ? null : value);
  else if (isAbsent) element.removeAttribute(name);
  else element.setAttribute(name, value);
}
