/**
 * A small model of results that roll on while offices are away. It uses none of the product's code.
 * journal/mornings.md has the design and its invariants.
 */
package nearjoin.join.signatures.mornings;
