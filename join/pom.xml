<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>nearjoin</groupId>
    <artifactId>nearjoin</artifactId>
    <version>${revision}</version>
  </parent>
  <artifactId>nearjoin-join</artifactId>
  <description>The interface of a join, and what its two protocols share.</description>

  <dependencies>
    <dependency>
      <groupId>nearjoin</groupId>
      <artifactId>nearjoin-results</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
