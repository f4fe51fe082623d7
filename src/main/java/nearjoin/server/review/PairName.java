package nearjoin.server.review;

/** Two records as a user names them, in either order. */
public record PairName(String officeA, String idA, String officeB, String idB) {}
