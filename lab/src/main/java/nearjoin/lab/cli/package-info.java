/** The commands that make local clusters and synthetic records, and check and measure runs. */
package nearjoin.lab.cli;
