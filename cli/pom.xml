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
  <artifactId>nearjoin-cli</artifactId>
  <description>The commands.</description>

  <dependencies>
    <dependency>
      <groupId>nearjoin</groupId>
      <artifactId>nearjoin-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>nearjoin</groupId>
      <artifactId>nearjoin-loader</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
  </dependencies>
</project>
