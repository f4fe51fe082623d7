/** Thousands of real offices in a few JVMs, beside hubs that each have a JVM to be measured in. */
package nearjoin.simulation.scale;
