# Notes on memory, trials and audits
